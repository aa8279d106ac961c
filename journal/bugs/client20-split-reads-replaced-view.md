# CLIENT20: a Trino split read a replaced view after its pin had ended

**Found by** an independent test of the Trino plugin under node faults: `tools/repro/clients/trino_reads_replaced_view_after_pin_loss.py`.

**How it showed.** One query subtracted two counts of one view and returned 4,000. The node of its pin had been killed, and the view replaced, between the two splits.

**Cause.** A split named only the snapshot's timestamp. Its node took the definition version from the lease at that timestamp, and checked nothing without one.
The rows can outlive the lease: a source may be silent, or a checkpoint is kept for a gateway that refuses connections. That gateway's leases also lost their version.

**Fix.** The plugin reads `definition_version` before it pins, and each split sets `livemirror.as_of_definition_version`, which replaces the lease's.
A node of 0.5.0 accepts that name as a user-defined setting. A suspended lease keeps its version, for other readers of `as_of_timestamp`.

**Rejected.** Refusing `as_of_timestamp` without a lease would break readers of recent timestamps that work today. Remembering ended leases fails on a node that has restarted,
and cannot tell two transactions apart while a silent source keeps the timestamp constant.

**Test.** `DefinitionChangeTest.replacedViewFailsTheQueryAfterItsPinHasEnded`.

**Cost.** One more round trip per Trino query.
