# Two wrong answers that the manual documented

**Found by** rereading the manual for caveats.

**A view from before 0.4.0 read its time constants in each reader's time zone.** Those releases recorded neither the zone nor the time of creation, so the
value cannot be restored. The binder now evaluates such a constant in two zones, on two days. If the values differ, the view fails with `55000` until it is replaced.
Assuming UTC was rejected: it is another guess. Test: `ViewMeaningTest.storedViewFailsIfATimeConstantHasNoKnownValue`.

**A key that became `citext` kept `Ann` and `ann` as two rows.** Refusing that `ALTER` was tried first, and would have cost every valid migration a reload.
It now groups the stored keys, and fails with `23505` as in PostgreSQL. Test: `ChangeLogRulesTest.keyBecomesCaseInsensitiveOnlyWithoutDuplicates`.

**Left as an assumption.** Releases before 0.4.0 compared such keys [as text](c6-keys-compared-as-text.md). A query can find the duplicates that this left, but
not the rows whose deletes it missed, so no check shows that a table is right. The upgrade step is a reload.
