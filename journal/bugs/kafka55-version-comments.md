# KAFKA55, KAFKA62, KAFKA73: a version comment moved MySQL's values into other columns

**Found by** an independent test of Kafka sources. After `ALTER TABLE t MODIFY debit int /*!80400 AFTER credit */`, new rows had `debit` and `credit` exchanged.

**Cause.** Debezium 3.8's lexer has the fixed server version 80200, and skips each later comment that MySQL has executed. It then decodes rows by its own definition.

**Fix (KAFKA62).** A record with such a comment, or with an `ALTER TABLE` that has no clause left, fails its table until a new snapshot, which reads the server's definition. A comment with only `ALGORITHM` or `LOCK` is harmless.

**KAFKA73.** An independent test of that fix still got exchanged values if the table's name had a letter outside ASCII, or a space beside its dot. The SQL lexer now decides whether a clause is left, instead of a regular expression.

**Not chosen.** Comparing Debezium's order of columns with the interpreter's. That misses a type's attribute, such as `UNSIGNED`, and `CREATE TABLE`.

**Test.** `MysqlTablesTest.commentsThatDebeziumSkipsFailTheirTables` and `alterationWithoutAClauseFailsItsTableInAnySpelling`, `kafka/mysql_versioned_comment_moves_values.py`.

## Open: KAFKA55, a comment that ends the statement

The case `moved`, which stayed wrong with that fix. A record's text ends at the last token that Debezium has parsed: it was `ALTER TABLE t MODIFY debit int`, with the former order of columns.
That is the record of a valid statement, so neither rule can tell them apart. Debezium's legacy parser was not tried.
