# G23: an update that omitted the key changed its spelling

**Found by** an independent test of the fix of [C6](c6-keys-compared-as-text.md), with `tools/repro/storage/partial_update_changes_key_spelling.py`.

**Symptom.** After an update with the key `ALICE` and no key column in its row, the stored `Alice` was `ALICE`, and `1.0` became `1.00`.
The values are equal in SQL, but print differently. Keys of floating-point, `interval`, `jsonb` and array types did the same.

**Cause.** A batch could not omit a key column, so the sender copied it from the key into the row. The cluster saw an update that sets it.

**Fix.** Version 3 of a batch may omit key columns in the row of an update that has a separate key. The decoder fills them from that key, so
lookups and the index work as before, and replay then takes the stored form from the replaced row like any omitted value. An update of a missing
key that has all other columns still inserts the row. The sender uses this only for types whose equal values can differ, and only after a node has
reported feature level 2. A client of 0.3.0 keeps the old behavior, because its batches lack the information.

**Rejected.**

- Always keeping the stored key: an update that does change `Alice` to `ALICE` would be lost.
- Sending the same bytes as key and row to mean "keep": with two key columns, that cannot tell an omitted one from an unchanged one. Replicas of
  0.3.0 would also store other rows for the same entry.

**Test.** `OmittedKeyTest`.

**Cost.** Such an update is replayed as a key change, and reads one more stored value. Other updates are encoded as before.
