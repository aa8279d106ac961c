# Simulator tests that depended on their seed

Any change to messages or timing gives a simulator test another schedule, so a test that fails with some seeds will fail some day.
`-Dsimulation.seedOffset=N` runs them with others.

| Test | Failed | Cause | Change |
| --- | --- | --- | --- |
| `FailoverTest.senderWithoutBandwidthForThreeCopiesRelaysAndStillHidesAStall` | 1 of 45 | A random burst of fragments queues for up to 50 ms even as one copy. Over 60 seeds, that queue was 18 to 42 ms, and the rest of the lag 1 to 13 ms. | It asserts both the original 50 ms and 20 ms beyond that queue, and the class runs at both feature levels. The first limit still fails in 1 of 40 runs with other seeds, where the queue alone was 46 ms. |
| `MembershipTest.votersChangeAfterOneSealIfTheSenderCannotCloseItsEpoch` | 3 of 60 | It stopped the sender by an outage of the object store. The sender could sometimes close its epoch anyway, or the leadership moved. | The Close item is dropped instead, and the original is `votersChangeAfterOneSealUnderBackpressure`; see [H150](h150-backpressure-misses-a-window.md). 120 seeds pass, and it still fails if a seal forgets the pending change. |
| `FullLogTest.transactionThatExceedsTheDiskIsRefused` | Once | It read the sender's sequence while the last acknowledgement was on its way. | It waits 200 ms for that. |
| `FullSpillDiskTest.followerRestoresTheCheckpointThatItCannotReach` | 9 of 12 | With more compact write buffers, the follower no longer fills 1 MiB. | It has 640 KiB, its horizon is held during the outage, and the sender adds no rows afterwards, which could exhaust it again. All of 40 seeds reach the precondition, and one of them found [H155](h155-stall-directly-after-a-restore.md). |
| `ReplayErrorTest` | 28 of 30 | It blocked the replay up to 5 ms after the restore, when that had usually finished. | The restore itself blocks it. 30 seeds pass. |
| `CatchUpPriorityTest` | 7 of 30 | A few short random delays let the replica catch up at the low priority. The other failures were [H157](h157-restore-resets-the-priority-timeout.md). | Each turn waits the full 5 s, and the replica must also be fresh. 60 seeds pass, and it fails without the timeout. |

## H51: relayed delivery did not end when the load fell

The first investigation showed that nothing called `DeliveryController.recordItem`, so the load always measured 0. After a bulk load a sender kept
relaying for up to 5 minutes, although the manual says that the wait ends when the load halves. `EpochDelivery` now reports each item.
`FailoverTest.senderReturnsToDirectDeliveryOnceItsLoadHasHalved` fails without that. It has no script.
