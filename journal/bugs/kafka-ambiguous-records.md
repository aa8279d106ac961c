# Debezium's records that hid a change

**Found by** an independent test of 28 cases against PostgreSQL and MySQL through Debezium 3.8, before the connector's release.

| Case | Wrong result | Fix |
| --- | --- | --- |
| A backfill, a swap or a replacement gives a column's name to another | Older rows kept the former column's values. | `ColumnReuse` fails the table unless the order and the types exclude that. |
| `timestamp` to `timestamp(0)` | Older rows kept their fractions. | The precision is a version of the table. |
| `SET id = id + 1` under a deferrable key | Two of three rows were lost. | For a Kafka source, replay marks the table as missing data at its first anomaly outside a load. |
| `REPLICA IDENTITY USING INDEX` | A key update duplicated its row. A delete has the placeholder key 0, and removed that row. | The same, and a delete with a placeholder key beside other NOT NULL values fails the table. |
| Tables `"a b"` and `a_b` share a topic and a schema | Their rows were mixed. | Each record's table name is compared. |
| An array of two dimensions | `{NULL,NULL}`, or the names of Java objects | Those values fail the table. |
| A transactional `pg_logical_emit_message` | No wrong result, but the source stopped for good, because END counts it. | Its topic is read. |

Comparing each old image with the transaction's earlier rows would also find deferrable keys, but needs memory for a whole transaction, and misses the key update.

**Still assumptions,** because no record shows them: an array's lower bound and unpublished generated columns. [A catalog report](kafka-inheritance-and-labels.md) later showed inheritance and renamed enum values.

**Test.** `KafkaSourceTest.ambiguousRecordsFailOnlyTheirTables`.
