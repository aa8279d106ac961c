# VACUUM FULL left deleted rows of writable tables

A `VACUUM FULL` without a table name succeeded while three copies of such a row remained.

| Copy | Fix |
| --- | --- |
| The replaced file, for minutes or as long as a cursor used it | Each node deletes its unlisted files, and waits for their leases. A file's key now has a tag of its table, so a long load of another table is not waited for. |
| That file in other nodes' S3 caches, without a bound | They are discarded with those of the sources. |
| Fragments in the symbol table of the *rewritten* file, without a bound | A rewrite trains new symbols. `VACUUM FULL` therefore rewrites nothing, and conflicts with no writer. |

Running the collector faster was rejected: it waits a minute because a commit with an unknown result can arrive late. Only files that this process wrote, and that were
part of no failed commit, are deleted after 2 s.

Row copies of an earlier process were deleted by a background job of each store. A follower did not wait for it, and a node without a store never ran it. Each
node now deletes them before it answers.

**Tests.** `TableFileTest.vacuumErasesDeletedRows`, and `storage/erasure_history.py`, whose `stopped_node` round leaves a row copy on the stopped node.
