# CONSOLE9: the banner blamed disks or the sender for paused nodes

Found by an independent test of the console, in Chromium. Two nodes were paused repeatedly for 300 ms.

**Cause.** The stage `pause` covers only the serving process. A paused member of the log appears as `sync`, or as `sender` once the sender waits.

**Fix.** Each node reports its longest pause of the last 3 s, as `system.nodes.recent_pause_ms`. The banner names the members whose pause is at least half of the lag, or 100 ms of a lag below 3 s.

**Cost.** A field in the status report, which 0.5.0 ignores.

**Test.** `ConsoleFaultTest.bannerNamesPausedNodes`.

**Other causes.** `operator/console_names_lag_cause.py` delays a sender's network, and fills the write buffer and the log behind a stalled store. The page named the
right stage in each. Until the first delayed batch arrives, a node cannot tell a slow network from a silent sender, and the banner says the latter.
