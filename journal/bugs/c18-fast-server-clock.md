# C18: a PostgreSQL server's fast clock hid a delayed stream

**Found by** a review of the documented limits. Script: `tools/repro/postgres/fast_server_clock_hides_delay.py`.

**How it showed.** With the server's clock 2 s ahead and its stream delayed by 2 s, `max_staleness = '1s'` answered without a row that was 1.5 s old.

**Cause.** The log took a batch's arrival for its last contact with the source, and the batch's timestamp agreed with the cluster's clock.

**Fix.** Each heartbeat's statement also returns the server's time, from which `ServerClock` keeps an upper bound on that clock. If it is over 1 ms
ahead, the connector passes each batch's age, and the log dates the contact back by it.

**Rejected.** Lowering the watermark by the skew makes the snapshot older by as much, so the lag stays too low.

**Tests.** `ServerClockTest` and `WatermarkTest.lagCountsTheAgeOfABatchWhoseTimestampLooksCurrent`.

**Cost.** The bound includes the time that a request takes to reach the server, so a distant server's lag is reported higher by that time.
