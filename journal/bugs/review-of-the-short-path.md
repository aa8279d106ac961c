# Review of the write path without timers

## Finds

| Find | Fix |
| --- | --- |
| `TickSlots` chose a slot by id modulo a power of two. With 1,000 groups whose ids had a stride of 8, 500 ticked at once. | It hashes the id. `TickSlotsTest` failed for four strides before. |
| The random simulation sent a batch every 40 ms, so few batches arrived between two ticks of a group. | `SimulationTest` also runs six seeds at 4 ms. |
| `LargeClusterTest` had moved most cases of aggregators to feature level 4, although level 5 uses them again from 13 nodes. | They run at level 5, and three cases remain at level 4. |

## Tried without a find

- 30 further seeds of the simulation with a batch every 4 ms.
- `verify` on three nodes at 5,000 changes a second, with the period of 8 ms: a kill during a large transaction, a pause, a partition, a kill, an old disk and redelivery.
- `verify` with the client of release 0.6.0 against one new node, and with the new client against one node of 0.6.0.
- By reading: a heartbeat is applied in place only when every earlier entry is. A new term, a relay, a catalog version and a failed replay each take the full path. So does any entry but a complete batch, until it is consumed.
  The skipped checks of definitions cannot fail for a batch whose tables all have the catalog's versions.

## Changed tests and the generator

| Change | Verdict |
| --- | --- |
| `BatchCadenceTest` | As strict. The deleted case tested a deleted rule. |
| `OpenTransactionCheckpointTest` | As strict. It constructs the state that it used to draw, and its earlier version passes too. |
| `WatermarkTest.lagComesFromTheReachableReplica` | As strict. It waits until replay is stuck, and keeps its assertion. |
| The generator obeys longer deferrals | Not easier. Commit timestamps stay the scheduled times, so a deferral counts in the measured lag, and its delay runs from the oldest unsent time. |
