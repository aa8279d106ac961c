# Rejoins, slow leaders and silent leaders

## Problem

A restarted node stalled every snapshot for 0.2 to 2.5 s, and the target is a p99 lag under 50 ms over a rolling restart.
The first guess was a cold JVM. A timeline of lag per second, beside each thread's CPU time, showed five causes.

All runs are single runs of `livemirror verify --rate 3500000 --memory 16g` with three nodes on 24 shared cores and one
disk. "Busy" runs had 50 million rows on a machine with a load average of 5 to 80, so they show where a stall is, and only
roughly how long it is. The changes were measured in groups, not one by one.

| Cause | Evidence at 0.1.0 (busy) | Change |
| --- | --- | --- |
| All 16 leaderships returned at once | Lag of 740 and 890 ms, 4 s after a node was ready | Two transfers a second, the smallest source first |
| The SQL port opened during the catch-up | About 100 probes per restart timed out after 2 s | It opens after the catch-up and one distributed query. No timeouts remained. |
| Catch-up replay took every core | 30 to 80% of the probes over 50 ms for up to 10 s | Restores and backlogs run at nice 10 |
| Each source had its own 4 MiB catch-up window | By arithmetic, 96 MiB to copy in one cycle of a leader's log thread | One window per peer |
| A handover included the election, 10 ms of client delay and the reconnect, in sequence | 135 to 190 ms at a graceful stop | The sender is redirected at the start of the election, and does not wait. 45 to 93 ms. |

With these, the largest lag of a busy rolling restart fell from 890 to 194 ms.

## Wrong turns

- **Five seconds of serving is not enough.** On a quiet machine with 200 million rows (be327c4), a node got its largest
  source back while it was still restoring others, and stalled it for 330 to 670 ms. The condition is now the whole
  node's, and sources are ordered by size.
- **4 MiB per peer was too little.** Each leader node logs about 50 MB/s, so the catch-up barely gained, and the last
  restores began 12 s after the first. The window is 12 MiB, and a restore starts as soon as the log matches the leader's.
- **Class loading is not the cause.** The first leadership of a restarted node loads about 25 classes, so an AOT cache
  would save little there. We did not build one.
- **A smaller initial heap** (`-Xms1g`) started the JVM about 3 s sooner, because ZGC commits shared memory on one thread.
  We did not keep it then, because the move into huge pages needed a committed heap. `lag-spikes.md` has the later solution.

## Where it stands

A kill and rejoin at 1c43f0a (busy) had a gap of 371 ms, a p99 lag of 23 ms on the two remaining nodes, and a restart of
16 s. The first returning source cost 104 ms. Of the 137 probes over 50 ms after the restart began, 77 fell in the seconds
in which the node read its log from the shared disk. It now reads 1 MiB at a time; that change is not measured.

The restart was 5 s of heap commit and JVM start, 2.4 s up to the end of log recovery, and 8.4 s of catch-up.

At a load average of 160, a rolling restart did not finish in 200 s. Catch-up used one core, so it probably waited for its
reads, of which it needs one per entry. The 8 reading threads are now 32. With them, at 7aab207 and a load average of 43
to 136, it finished with a p99 lag of 238 ms and restarts of up to 33 s; the healthy p99 of that run was 90 ms.

**The 50 ms target is therefore not shown.** The only quiet rolling restart, at be327c4 and before the fixes under "Wrong
turns", had a p99 lag of 209 ms and restarts of 17 s. On one machine a restarting node shares the disk and the cores with
the others. In a rolling restart, the next node's sources also go to the node that has just started, all at once, because
that is their only other serving replica.

## Slow leaders

The figure that is compared must exist on a node that leads nothing, and must not need a new message, which 0.1.0 would
reject during a rolling upgrade. Round trips fail both conditions. The write delay meets them: it travels in the unused
half of a follower's flags. It does not see a slow network.

The simulator found two defects in the first version:

| Finding | Fix |
| --- | --- |
| When all nodes became slow together, the leader's median changed up to a second before the follower's, and it handed over. | The difference must last 1.5 s. |
| An idle node kept its last slow measurement for ever, and never got its sources back (seed 24529). | A second without writes counts as 0. |

## Silent leaders

A SIGKILL at peak rate gave a gap of 400 ms on the quiet machine and 650 ms in two busy runs, against 200 ms with a
smaller heap. The likely cause is that Linux frees a process's memory before it closes its sockets. The busy runs thus
waited for the 600 ms election timeout, as a power loss does. Followers now wait 350 ms. A needless election costs one
handover, which is less than the silence that caused it. A sender also used to retry the silent node first, one time in
three.
