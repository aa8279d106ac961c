# A Kafka source's table looked renamed

**Symptom.** Queries failed for good with "a migration that renamed a table", although none had run. No answer was wrong.

**Causes.** A new source that lacks a mirrored table and has a similar one [can have renamed it](../../docs/sources.md#adding-a-migrated-database).

1. A Kafka source reconciled each table at its first record, so it seemed to lack those whose records came later.
2. If the source does lack the table, nothing tells a similar table from a renamed one, and answering would halve sums. The message stated the rename as a fact.

**Fix.** The search for a source's first snapshot waits for that snapshot's end and collects its tables, which are reconciled together. So the first load no longer overlaps Debezium's snapshot.
The message now says that a rename is possible, and the test checks its remedy.

**Not chosen.** Retracting the refusal when the table arrives: the catalog does not record why a source is awaited, so that could also end the refusal after a real rename.

**Test.** `KafkaSourceTest.inheritanceAndRenamedLabelsFailOnlyTheirTables`, tables `a_own` and `unrelated`.
