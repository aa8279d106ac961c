# Two wrong answers that the manual documented

**Found by** rereading the manual for caveats.

**A view from before 0.4.0 read its time constants in each reader's time zone.** Those releases recorded neither the zone nor the time of creation, so the
value cannot be restored. The binder now evaluates such a constant in two zones, on two days. If the values differ, the view fails with `55000` until it is replaced.
Assuming UTC was rejected: it is another guess. Test: `ViewMeaningTest.storedViewFailsIfATimeConstantHasNoKnownValue`.

**A key that became `citext` kept `Ann` and `ann` as two rows.** Refusing that `ALTER` was tried first, and would have cost every valid migration a reload.
It now groups the stored keys, and fails with `23505` as in PostgreSQL. Test: `ChangeLogRulesTest.keyBecomesCaseInsensitiveOnlyWithoutDuplicates`.

Duplicates that were already stored now [fail their table](c6-stored-duplicate-keys.md).
