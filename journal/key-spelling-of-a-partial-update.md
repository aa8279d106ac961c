# An update that omits the key changes its spelling (open)

Found by an independent test of the fix of [C6](c6-keys-compared-as-text.md). After an update with the key `ALICE` and no key column in its row,
the stored `Alice` is `ALICE`; `1.0` likewise becomes `1.00`. The values are equal in SQL, but print differently.

The cause has not been traced, and no fix has been tried. `ChangeRow.copyColumn` suggests that the sender fills the row's key columns from the key.

**Test.** `tools/repro/storage/partial_update_changes_key_spelling.py`, as an expected failure.
