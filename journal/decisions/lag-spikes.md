# Lag spikes on six machines

## Problem

At 3.5 M changes/s, one run held 32 to 37 ms and the next reached 1,616 ms, and nothing said why. Nodes now log the longest
delay of each stage, and `bench --history` records each probe. Beside per-second CPU, steal and TCP counters, that located most
spikes. All figures are single runs on different machines, and no change was measured alone. The generators also went from two
machines to four, which may explain much of the gain.

## Causes and changes

| Cause | Evidence | Change | Afterwards |
| --- | --- | --- | --- |
| All sources of a client retried direct delivery together | 0.5 to 4 s of lag | One controller per client, which moves a sixteenth of the sources at a time | Queues under 40 ms in a fluid model. Not run with a capped generator. |
| One connection of a generator stalls for 50 to 200 ms every few seconds. With a member down, that stops the source. | p99 of 76 to 207 ms per 10 s in a rejoin, with `delivery` delays on one survivor | A member that is needed asks for relays after 7 ms, not 400 | 42 ms over a rejoin |
| ZGC commits the heap on one thread | 35 s of a 74 s restart | The node allocates the heap's file on all cores | An empty node starts in 9 to 12 s, from 27 to 50 |
| A leader whose writes take just under 600 ms kept its role and fell behind without bound | 10 s of lag in the simulator | It hands over when it is 1 s behind | Under 50 ms there |
| A slight shortage of bandwidth queues only the busiest connections | Two of six had 100 to 500 ms for 20 s, and nothing was relayed | Two queues of 50 ms also count as a congestion | A similar episode gave two spikes of 0.5 s, and its minute still missed, at 62 ms |

The stalls of single connections fit BBR's 200 ms round-trip probes in the tunnels, but that was not confirmed. An earlier trial of early
relays had shown no gain (`sender-ordered-log.md`); it had no way to tell these stalls from other spikes.

## Runs

| Build | Run | Result |
| --- | --- | --- |
| The controller alone | Stalls, kill and rejoin | 30 to 65, 42 to 57, and 76 to 207 ms per 10 s |
| The log and heap changes of 1fa9354d, on a slightly earlier base | The fault table of `docs/benchmarks-cluster.md` | The first 5 s had a p99 lag of 38 ms. |
| 4af5750a with the handover | `log_budget = "4g"` | The preload filled the log. Leaders sealed every 2 s, and lag was 48 s after 70 s. Stopped. |
| The same, 42f648f6 and 8a57d30d | The three 10-minute runs | The second passed. |
| 90c096d0 | Power loss of all, growth and drain; 5 M/s; diverse | See that page. |

## What failed or is open

- **The cold start got worse during the day.** The first two builds had 48 and 38 ms in their first seconds, and all later ones 157 ms or
  timeouts. The machines, `memory`, the query throttle and the compiler's inlining limits all changed in between. Keeping cold probes
  ahead of dashboards (8a57d30d) did not end the timeouts. Log cycles take up to 137 ms then.
- **A full log recovers badly.** Each checkpoint waits 2 s for a seal, and the store is then at its busiest.
- **Relayed delivery is slow at 5 M/s.** Median lag rose from 47 to 220 ms as more sources were relayed. One node had 18% steal. Whether
  staying direct would have been better was not tried.
- Replay steps of 30 to 50 ms set the lag while a source has one replica. A local profile showed no step that long, so page
  faults of the virtual machine are the guess.
- Two runs had `delivery` spikes about 560 s after the start. That may be chance, or maintenance that all sources reach together.
- Volume servers with one core were saturated by 25 MB/s of uploads each. They need two.
- One simulator process with a 1.5 GB heap ran out of it after about 45 minutes. Whether seeds leak or one seed ran away is unknown.
