# C6: citext and array keys were compared as text

**Found by** independent tests of storage and of the clients, with `tools/repro/storage/key_equality.py` and
`tools/repro/clients/key_equality_differs_from_sql.py`.

**Symptom.** A pushed source inserted `Alice@example.org` and deleted `alice@example.org`, and the row stayed. An update made a second row.
Arrays of `citext`, `numeric`, `interval` and `double precision` did the same.

**Cause.** `KeyCoder` hashed and compared the stored type, which is text for both.

**Fix.** The definition in a source's log says `comparesKeysByValue`. A leader sets it for a pushed source at feature level 2, and logs an existing
table again with the same version. So every replica changes at the same entry, and none does while a replica of 0.3.0 could still replay the log.
There it drops the table's runs and rebuilds them from the key columns. A hashed code names its format in 14 bits that were 0, so a run that was
announced or built before the change is recognized and ignored. A key that was stored twice keeps both rows. Its next change finds all of them,
takes omitted values from the newest, and replaces or deletes all. `source load` checks for repeated keys with the same equality.

A PostgreSQL source keeps comparing bytes. It names each key by its stored bytes, and under the C locale it can hold `É` and `é` as two keys.

**Rejected.**

- Changing the comparison when a node starts with the new release: two replicas would keep different rows, and fail to adopt each other's files.
- A storage announcement as the switch: a new table's first changes could precede it.
- Merging duplicates in the migration: that deletes saved rows.

**Versions.** The first fix stored the new field and the new codes under version 2, and relied on the catalog's version to keep 0.3.0 away. A review
found that. The log entry, the listing and the run now have version 3 exactly if they have such content, which implies feature level 2. A comparison
of the other encoders with 0.3.0 found no further format that had changed under its old version.

**Tests.** `TablesEntryVersionTest`, `KeyEqualityTest`, `KeyComparisonTest` and `EncodedKeyTest`.

**Cost.** Such keys are parsed or folded on each change, and are always looked up in the runs too. At the upgrade, a source's replay waits while
each such table is indexed again.
