#!/usr/bin/env python3
"""A PostgreSQL source migrates a table as a backup starts. The original cluster soon answers again, and so must the restored one.

late_source: the migration is an online backfill, and another source is 15 s late, so the first cut precedes the definitions of the backup.
reload: the migration rewrites the table, and the first cut is inside its load.
long_reload: that load outlasts the backup, so --keep must retain the earlier backup.
Both commands must name the table exactly if it refuses the cut, which `backup` accepts only after its timeout. --control omits the migration.
"""

import argparse
import re
import time

from procedures import erase_cluster, run_backup, run_command, run_restore

from cluster import get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster
from pgwire import SqlError
from postgres_source import Database, Server, repeat_action

MIGRATIONS = {"late_source": ("ALTER TABLE account ADD COLUMN copied bigint", "UPDATE account SET copied = amount",
                              "ALTER TABLE account DROP COLUMN amount; ALTER TABLE account RENAME copied TO amount"),
              "reload": ("ALTER TABLE account ALTER COLUMN amount TYPE bigint",)}
MIGRATIONS["long_reload"] = MIGRATIONS["reload"]
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--case", choices=MIGRATIONS, default="late_source")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
LAG_MICROS, ROW_COUNT, MIN_RETRY_SECONDS = 15_000_000, 20_000, 40
QUERY = "SELECT count(id), sum(amount) FROM account"
EXPECTED_ROWS = [(str(ROW_COUNT), str(ROW_COUNT))]


def main() -> tuple[bool, str]:
    is_long_reload = OPTIONS.case == "long_reload" and not OPTIONS.control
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
        database.execute_sql("CREATE TABLE account (id int PRIMARY KEY, amount int)", f"INSERT INTO account SELECT n, 1 FROM generate_series(1, {1 if is_long_reload else ROW_COUNT}) n",
                             "CREATE TABLE event (id serial PRIMARY KEY)", "CREATE PUBLICATION mirror FOR ALL TABLES")
        options = f"WITH (load_rows_per_second = {50 if is_long_reload else 1000})" * (OPTIONS.case != "late_source")
        cluster.execute_sql(1, f"CREATE SOURCE shop FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror' {options}")

        def wait_for_rows() -> None:
            timestamp = get_micros()
            wait_until(lambda: cluster.query_at(1, timestamp, QUERY).rows == EXPECTED_ROWS, "the original cluster has table account", 90)

        with repeat_action(lambda: database.execute_sql("INSERT INTO event DEFAULT VALUES"), 0.05):
            if is_long_reload:
                wait_until(lambda: cluster.execute_sql(1, QUERY).rows == [("1", "1")], "the first row is loaded", 90)
                earlier_name, = re.findall(r"Backup (\S+) has", run_backup(cluster)[1])
                database.execute_sql(f"INSERT INTO account SELECT n, 1 FROM generate_series(2, {ROW_COUNT}) n")
            wait_for_rows()
            for statement in () if OPTIONS.control else MIGRATIONS[OPTIONS.case]:
                time.sleep(1)
                database.execute_sql(statement)
            if is_long_reload:
                wait_until(lambda: "is incomplete" in cluster.describe_query(1, QUERY), "the reload has begun", 90)
            start_seconds = time.monotonic()
            status, backup_output = run_backup(cluster, "--keep", 1)
            backup_seconds = time.monotonic() - start_seconds
        require(status == 0, f"backup failed: {backup_output}")
        erase_cluster(cluster)
        status, restore_output = run_restore(cluster)
        require(status == 0, f"restore failed: {restore_output}")
        cluster.start_nodes(1)
        wait_until(lambda: cluster.execute_sql(1, "SELECT count(*) FROM event"), "the restored cluster answers", 90)
        named_tables = [re.findall(r"Table (\S+) cannot be read", output) for output in (backup_output, restore_output)]
        try:
            rows = cluster.execute_sql(1, QUERY).rows
        except SqlError as error:
            require(not OPTIONS.control and named_tables == [["account"]] * 2 and backup_seconds >= MIN_RETRY_SECONDS,
                    f"the backup succeeded, but its table account refuses the cut; {named_tables=} {backup_seconds=:.0f}: {error}")
            if not is_long_reload:
                return True, backup_output
            status, output = run_command("restore", "--from", cluster.directory / "backups", "--to", cluster.directory / "earlier", "--backup", earlier_name)
            return status == 0 and "cannot be read" not in output and earlier_name in backup_output, output
        return rows == EXPECTED_ROWS and named_tables == [[], []] and not is_long_reload, f"{rows=} {named_tables=}"


run_main("backup_cut_precedes_source_ddl", main)
