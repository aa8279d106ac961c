# H28: a key of 12 MB ran replay out of heap

**Found by** an independent test of the core, with `tools/repro/storage/large_array_key_stops_nodes.py`.

**Symptom.** A row whose `numeric[]` or `jsonb` key had 6 million elements was saved. Its replay stopped the serving nodes, again after each restart.

**Cause.** Validation streams through a value, but `KeyCoder.normalizeKeys` parses a key into objects to compare it by value. Nothing bounded a key's size.

**Fix.** Validation refuses a key value above 1 MiB with `54000`, before it is saved, if its type is parsed for comparison. A PostgreSQL index entry has at most
2,704 bytes after compression. Keys of `text` and `bytea` are not parsed, and keep the limit of a row.

**Not fixed.** A larger key that an earlier build has saved is still parsed whole, and needs a node with enough memory.

**Rejected.** Normalizing while streaming: it would duplicate the parsers and key encoders of each type, for keys that no database indexes.

**Test.** `KeyValidationTest`.

**Cost.** Such keys of 1 to about 6 MiB were replayed before, and are now refused.
