# The simulator finds D2 to D5 without their fixes

At 4a5b73da, each fix was disabled alone, and seeds 0 to 19 ran with `-Dsimulation.logPressure=true`. With all fixes, they pass.

| Bug | Change | Failing seeds | Invariant |
| --- | --- | --- | --- |
| [D2](d2-abandoned-first-transaction.md) | `FirstCheckpointGuard` permits no first checkpoint without a watermark. | 4, 5, 9, 13, 16, 18 | `CLUSTER_CONVERGES` |
| [D3 and D5](d3-d5-open-transactions-fill-the-log.md) | `LogSpace` counts open transactions against the budget. | 13 of the 20 | `CLUSTER_CONVERGES` |
| The same | `TransactionArbiter` gives no verdict. | 7, 13, 18 | `CLUSTER_CONVERGES` |
| [D4](d4-log-copies-itself.md) | Any number of sources are copied at once, whatever the share of garbage. | 13, 15 | `FULL_LOG_IS_IDLE` |

Seeds 0 to 9, which `bin/test` runs, thus miss D4. `FullLogTest` has its test.
