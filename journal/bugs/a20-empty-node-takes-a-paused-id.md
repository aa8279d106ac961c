# A20: an empty node took the id of a paused one

**Found by** an independent test of the operator's tools: `tools/repro/operator/empty_node_takes_the_id_of_a_paused_node.py`.

**How it showed.** A second cluster started on the store while the original's only node was paused. The original stopped when
it resumed.

**Cause.** Silence in the store's probe was taken for death.

**Fix.** Before it takes over an id, a node connects to the registered peer port. The kernel accepts that for a paused
process, and for one that has lost the store, and the new node then refuses to start. A machine that is frozen or cut off as
a whole drops the connection attempt, like a dead one (`tools/repro/operator/empty_node_takes_the_id_of_a_frozen_machine.py`). Its id is refused if
the silent members of one of its sources are a majority, and so may have the only copy of a transaction
(`NodeRegistrationTest.idOfAnUnreachableMachineIsFreeOnlyIfItHasNoOnlyCopy`). Such a replacement needs a new id. Otherwise the takeover loses nothing.

**Loopback addresses.** If both machines advertise one, the new node connected to itself, and took the refusal for the end of the other
(`tools/repro/operator/empty_node_takes_a_loopback_id.py`). Such a node now records its machine, boot and network namespace in the store, and deletes that record when it stops.
The record of another machine or container counts like an unreachable address (`closedLoopbackPortDoesNotFreeTheIdOfANodeOnAnotherMachine`). The remedy is to delete the record,
because `cluster start` cannot choose other ids.

[J9](j9-refused-connection-counts-as-an-ended-process.md) has replaced the rules for unreachable and loopback addresses.

**Rejected.** Refusing whenever the old address is unreachable would forbid replacing a dead machine under its id.

**Test.** `NodeRegistrationTest.idOfASilentNodeIsFreeOnlyOnceItsPortIsClosed`.

**Cost.** Up to 2 s more for a replacement's start. After a crash that loses the disks, a cluster with loopback addresses needs that deletion to start elsewhere.
