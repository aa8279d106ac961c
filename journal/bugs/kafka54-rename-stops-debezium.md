# KAFKA54: the rename of a MySQL column stopped Debezium, and no error named the remedy

**Found by** an independent test of Kafka sources. All tables stopped with "no transaction arrives".

**Cause.** Debezium 3.8 loses a column if one statement exchanges two names, and applies a rename again if that was its last event before a restart. Its task then fails at each restart.

**Fix.** The source's error and the manual name the remedy, a new snapshot. The failure itself is Debezium's, and remains.

**Test.** `kafka/mysql_rename_stops_debezium.py`. Its case `online_exchange` (KAFKA74, open) requires that the source does not stop.
