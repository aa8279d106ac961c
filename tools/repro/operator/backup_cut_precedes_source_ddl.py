#!/usr/bin/env python3
"""A PostgreSQL source migrates a table as a backup starts. The original cluster soon answers again, but the restored table never does.

late_source: the migration is an online backfill, and another source is 15 s late, so the cut precedes the definitions of the backup.
reload: the migration rewrites the table, and the cut is inside its load.
The script passes if the restored table answers, or if `backup` fails or names it. --control omits the migration.
"""

import argparse
import time

from procedures import erase_cluster, run_backup, run_restore

from cluster import get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event
from pgwire import SqlError
from postgres_source import Database, Server, repeat_action

MIGRATIONS = {"late_source": ("ALTER TABLE account ADD COLUMN copied bigint", "UPDATE account SET copied = amount",
                              "ALTER TABLE account DROP COLUMN amount; ALTER TABLE account RENAME copied TO amount"),
              "reload": ("ALTER TABLE account ALTER COLUMN amount TYPE bigint",)}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--case", choices=MIGRATIONS, default="late_source")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
LAG_MICROS, ROW_COUNT, LOAD_SECONDS = 15_000_000, 20_000, 20
QUERY = "SELECT count(*), sum(amount) FROM account"
EXPECTED_ROWS = [(str(ROW_COUNT), str(ROW_COUNT))]


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        for source in cluster.start_cluster(node_count=1, source_count=int(OPTIONS.case == "late_source")):
            source.clock_offset = -LAG_MICROS
            source.insert_rows(5000)
            source.start_stream(5, 0.05)
        server = Server(cluster.directory / "postgres", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql("CREATE TABLE account (id int PRIMARY KEY, amount int)", f"INSERT INTO account SELECT n, 1 FROM generate_series(1, {ROW_COUNT}) n",
                             "CREATE TABLE event (id serial PRIMARY KEY)", "CREATE PUBLICATION mirror FOR ALL TABLES")
        options = f"WITH (load_rows_per_second = {ROW_COUNT // LOAD_SECONDS})" * (OPTIONS.case == "reload")
        cluster.execute_sql(1, f"CREATE SOURCE shop FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror' {options}")

        def wait_for_rows() -> None:
            timestamp = get_micros()
            wait_until(lambda: cluster.query_at(1, timestamp, QUERY).rows == EXPECTED_ROWS, "the original cluster has table account", 90)

        with repeat_action(lambda: database.execute_sql("INSERT INTO event DEFAULT VALUES"), 0.05):
            wait_for_rows()
            for statement in () if OPTIONS.control else MIGRATIONS[OPTIONS.case]:
                time.sleep(1)
                database.execute_sql(statement)
            status, backup_output = run_backup(cluster)
            wait_for_rows()
        if status != 0 or "account" in backup_output:
            return not OPTIONS.control and "account" in backup_output, backup_output
        erase_cluster(cluster)
        status, restore_output = run_restore(cluster)
        require(status == 0, f"restore failed: {restore_output}")
        cluster.start_nodes(1)
        wait_until(lambda: cluster.execute_sql(1, "SELECT count(*) FROM event"), "the restored cluster answers", 90)
        try:
            rows = cluster.execute_sql(1, QUERY).rows
        except SqlError as error:
            log_event(f"FINISH FORCE gives {cluster.describe_query(1, 'ALTER SOURCE shop FINISH FORCE')}, and then the query {cluster.describe_query(1, QUERY)}")
            return False, f"the backup succeeded, but its table account refuses the cut; is_named_by_restore={'account' in restore_output}: {error}"
        return rows == EXPECTED_ROWS, f"{rows=}"


run_main("backup_cut_precedes_source_ddl", main)
