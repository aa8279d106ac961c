# Scans take the idle cores

## Problem

The background pool [left 22% of the cores idle](resource-isolation.md#a-throttle-by-cpu-time) whenever replay ran. At 3.5 M changes/s,
two thirds of the analysts' scans timed out while cores were idle.

## Options

`SCHED_IDLE` and no throttle had [both failed before](query-scheduler.md#sixty-scans-beside-the-change-load). So the headroom stays, but follows
the delay that it prevents. It rises by half in each 100 ms in which over 1% of replay's tasks start late, and otherwise falls by a twentieth.

`bench --servers ... --scenario concurrent-scans --clients 10 --sources 12 --rows 15000000 --rate 250000`, with one `4g` node and the clients on four
cores of a busy machine, for 20 s each. The pool's minimums would hide the throttle there, so these builds had one slot and 0.6 cores.

| Headroom | Mean fraction of it | Scans/s | Lag p99 (ms) | Dashboard p99 (ms) | Refusals |
| --- | --- | --- | --- | --- | --- |
| Fixed | 1 | 29.7 | 30 | 31 | 0 |
| Late means 10 ms | 0.03 | 40.1 | 39 | 52 | 6 |
| Late means 5 ms; chosen | 0.14 | 46.5 | 31 | 34 | 1 |

The last two rows both used 3.0 cores, against 2.8, so their difference in scans is the machine's noise, and part of the gain may be too.

## Open

When dashboards, replay and the compiler fill all cores, threads at nice 10 get less than the pool's guarantee, and scans still take 10 s or more.
