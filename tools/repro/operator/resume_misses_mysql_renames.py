#!/usr/bin/env python3
"""After a restore, RESUME of a MySQL source skips the renames since the backup, so grants and row security apply to other data.

P326, P327 and P330. After the backup, MySQL exchanges two tables' names, and gives a dropped column's name to another column.
RESUME loads the tables by name, although the binary log has those statements. A role then reads a table and a column that it was
never granted, and a running cluster refuses both. --control makes the backup after the migration. With --purge the log lacks it.
With --reorder the two columns exchange their names and their positions instead, so that the definition stays the same.
"""

import sys
import time

from procedures import IS_CONTROL, erase_cluster, run_backup, run_restore

from cluster import get_micros, require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, poll_until
from mysql_source import MysqlDatabase, MysqlServer
from pgwire import SqlError

MIGRATION = ("RENAME TABLE report TO swapped, draft TO report, swapped TO draft",
             "ALTER TABLE customer DROP phone", "ALTER TABLE customer RENAME COLUMN private_phone TO phone")
if "--reorder" in sys.argv:
    MIGRATION = (MIGRATION[0], "ALTER TABLE customer RENAME COLUMN phone TO private_phone, RENAME COLUMN private_phone TO phone",
                 "ALTER TABLE customer MODIFY private_phone text AFTER phone")
QUERIES = ("SELECT body FROM report", "SELECT phone FROM customer")


def wait_for_migration(cluster: FaultCluster) -> None:
    poll_until(lambda: all(cluster.query_at(1, get_micros(), sql).rows == [("secret",)] for sql in QUERIES), 20)


def list_leaks(cluster: FaultCluster) -> list[str]:
    leaking_queries = []
    for sql in QUERIES:
        try:
            if ("secret",) in cluster.execute_sql(1, "SET ROLE ana", sql).rows:
                leaking_queries.append(sql)
        except SqlError as error:
            require(error.sqlstate in ("42501", "55000"), f"{sql=} failed: {error}")
    return leaking_queries


def purge_logs(server: MysqlServer) -> bool:
    server.execute_sql(f"PURGE BINARY LOGS TO '{server.execute_sql('SHOW BINARY LOGS')[-1][0]}'")
    return len(server.execute_sql("SHOW BINARY LOGS")) == 1


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 1"]
        cluster.start_nodes(1)
        server = MysqlServer(cluster.directory / "mysql", "8.4", "--sync-binlog=1", "--innodb-flush-log-at-trx-commit=1")
        cluster.exit_stack.callback(server.remove_server)
        server.start_server()
        server.execute_sql("CREATE DATABASE shop")
        database = MysqlDatabase(server, "shop")
        database.execute_sql("CREATE TABLE report (id int PRIMARY KEY, body text)", "INSERT INTO report VALUES (1, 'public')",
                             "CREATE TABLE draft LIKE report", "INSERT INTO draft VALUES (1, 'secret')",
                             "CREATE TABLE customer (id int PRIMARY KEY, phone text, private_phone text)",
                             "INSERT INTO customer VALUES (1, 'public', 'secret')")
        cluster.wait_for_sql(1)
        cluster.execute_sql(1, f"CREATE SOURCE shop FROM MYSQL '{database.format_url()}'")
        wait_until(lambda: cluster.query_at(1, get_micros(), "SELECT 1 FROM report, draft, customer").rows, "the tables are loaded")
        cluster.execute_sql(1, "CREATE ROLE ana", "GRANT SELECT ON report TO ana", "GRANT SELECT (id, phone) ON customer TO ana",
                            "ALTER TABLE draft ENABLE ROW LEVEL SECURITY")
        require(IS_CONTROL or run_backup(cluster)[0] == 0, "the backup failed")
        database.execute_sql(*MIGRATION)
        wait_for_migration(cluster)
        require(not list_leaks(cluster), "the running cluster has not ended the grants")
        time.sleep(3 * IS_CONTROL)
        require(not IS_CONTROL or run_backup(cluster)[0] == 0, "the backup failed")

        erase_cluster(cluster)
        if "--purge" in sys.argv:
            server.execute_sql("FLUSH BINARY LOGS")
            wait_until(lambda: purge_logs(server), "the binary logs are purged")
        require(run_restore(cluster)[0] == 0, "the restore failed")
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        cluster.execute_sql(1, "ALTER SOURCE shop RESUME")
        wait_for_migration(cluster)
        leaks = list_leaks(cluster)
        return not leaks, f"after RESUME, the role reads ungranted values in {len(leaks)} of {len(QUERIES)} queries {leaks}"


run_main("resume_misses_mysql_renames", main)
