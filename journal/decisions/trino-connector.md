# Trino connector

## Problem

Trino's workers read a table in parallel, from different nodes and at different times, and every split of every table
must see one snapshot. Replicas keep only 500 ms of history, which is less than Trino needs to schedule a query.

## Sharing the snapshot

| Option | Result |
| --- | --- |
| A new protocol on its own port | Not built. It needs its own TLS, authentication, grants, admission and cancellation. |
| `pg_export_snapshot` and `SET TRANSACTION SNAPSHOT` | Not built. A split reads one source of the snapshot, and would have to find the exporting gateway's lease by id. |
| The setting `as_of_timestamp`, while the coordinator holds a REPEATABLE READ transaction | Chosen. The transaction already leases every serving replica. A replica that cannot pin the timestamp borrows any lease that has it, so the timestamp is the only thing that travels. |

The cost is that splits use the newest table definitions. A table that was dropped and created again reads as empty
at the old timestamp, so a split compares the table's OID and column types with those that Trino planned with.

`system.sources` got the column `staged`, because its `state` hides that a failed or finished source is staged.

## Transfer format

TPC-H `lineitem` at scale factor 0.25 (1,499,579 rows, 16 columns) in 4 sources, through pgjdbc on one connection,
discarding the messages. Three nodes and the client shared 3 cores of a machine with a load average of 50 to 95, so only
the ratios mean much. Each figure is the median of 5 runs after 2 warm-up runs.

| `COPY lineitem TO STDOUT` | Time |
| --- | --- |
| `FORMAT text` | 5,064 ms |
| `FORMAT binary` | 4,350 ms |
| `FORMAT batches` (chosen) | 1,326 ms |

On the same cores, a two-worker Trino took 1,914 ms for the maximum of all 16 columns, and 520 ms to count 25 rows.
Batches still flatten dictionaries and are not compressed; neither alternative was tried.

## Failures

- The first tests loaded the plugin from the test class path and passed. In Trino's `PluginClassLoader`, every task failed
  with HTTP 500 and no log line. Jackson's Blackbird module generates each handle's constructor call in the plugin's class
  loader, and that code refers to Blackbird and databind. The first guess, a Jackson version conflict, was wrong: Trino's
  own version fails too. The plugin directory now has those jars, and the tests always use the isolated loader.
- Resolving `trino-testing` took 173 s, during which Maven fetched Google Cloud BOMs one by one for
  `trino-exchange-filesystem`. The tests exclude that artifact.
- At scale factor 0.02, TPC-H query 11 returns no row in either system, which proves nothing. The test uses the parameter
  of scale factor 1, and requires every result to have rows.
- Trino's `number` rounds silently beyond 200 digits, so the conversion compares its result with the input.
