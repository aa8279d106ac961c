# HANG20: a restarted node stayed unready beside busy senders and cores

**Found by** independent tests of the core and of the promises, after restarts on saturated cores and after a power loss. No logs were kept, so the
runs below, on three cores, show three causes that fit them.

| Cause | Evidence | Change |
| --- | --- | --- |
| A restore starves at nice 10, and the backlog grows meanwhile. | In `log/restart_on_saturated_cores.py`, its thread ran for 0.5 s and waited for 43 s. | Restores run at nice 5. The node was ready after 60 s instead of 79 s, in one run each. |
| A follower needed a backlog below 64 KiB. A sender with queued input keeps a window ahead of every replica, and only the leader was exempt. | In the simulator, a follower as fast as its leader stayed unready. | After 10 s, a follower below 32 MiB is also up to date if it is within 1 s of the leader's replica (`LeaderComparison`). |
| A sender at the cluster's capacity leaves a follower nothing to catch up with. | Two unthrottled senders: 129 MB behind after 35 s, and not ready after 123 s. | None |

Readiness decides no answer: each query still checks its replicas' watermarks.

**The last cause lasts as long as the overload.** The follower can gain only what the sender loses, so the source's lag would grow by the follower's whole backlog.
That would refuse every fresh query, while the manual promises that one slow node does not hold up a source. The node is right to say that it is behind.

**Rejected.** An unprivileged process cannot raise a running thread's priority, and starting a starved restore again would repeat the work of a large one.
A larger fixed threshold would call a replica of a slow source ready while it is a minute behind.

**Cost.** Restores compete with replay at a third of its weight instead of a tenth. Their effect on lag during a rejoin was not measured.

**Tests.** `SenderBacklogReadinessTest`, and the script above for the priority.
