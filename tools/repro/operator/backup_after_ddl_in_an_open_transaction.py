#!/usr/bin/env python3
"""A backup must not wait for the end of a source's open transaction because other tables were dropped or altered earlier.

The restored cluster must have the DDL, and accept the transaction. --control runs the DDL before the transaction begins.
"""

import time

from procedures import IS_CONTROL, erase_cluster, run_backup, run_restore

from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert

DDL = "DROP TABLE dropped", "ALTER TABLE altered DROP COLUMN price", "ALTER TABLE altered ADD COLUMN price int DEFAULT 7"
ROW_COUNT = 300_000


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        cluster.execute_sql(1, *(f"CREATE TABLE {table} (id int PRIMARY KEY, price bigint)" for table in ("dropped", "altered", "item")),
                            "CREATE SOURCE shard")
        sender = cluster.open_ingest("shard")
        timestamp = get_micros()
        changes = [create_insert(table, id=1, price=1) for table in ("dropped", "altered")]
        sender.send(encode_transaction(1, timestamp, changes) + encode_heartbeat(timestamp))
        wait_until(lambda: sender.saved_sequence == 1, "sequence=1 is saved")
        if IS_CONTROL:
            cluster.execute_sql(1, *DDL)
        require(run_backup(cluster)[0] == 0, "the first backup failed")
        changes = (create_insert("item", id=index, price=index * 1_000_003) for index in range(ROW_COUNT))
        transaction = encode_transaction(2, get_micros(), changes)
        sender.send(transaction.removesuffix(b'{"op":"commit"}\n'))
        time.sleep(2)
        if not IS_CONTROL:
            cluster.execute_sql(1, *DDL)
        status, output = run_backup(cluster, "--cut-timeout", 30)
        if status != 0:
            return False, output

        sender.kill()
        erase_cluster(cluster)
        require(run_restore(cluster)[0] == 0, "the restore failed")
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        sender = cluster.open_ingest("shard")
        sender.send(transaction + encode_heartbeat(get_micros()))
        require(sender.finish() == 0, sender.get_stderr())
        wait_until(lambda: cluster.execute_sql(1, "SELECT count(*) FROM item").rows == [(str(ROW_COUNT),)], "sequence=2 is visible")
        altered, dropped = (cluster.describe_query(1, f"SELECT * FROM {table}") for table in ("altered", "dropped"))
        return altered == "[('1', '7')]" and "42P01" in dropped, f"the restored cluster has {altered=} {dropped=}"


run_main("backup_after_ddl_in_an_open_transaction", main)
