#!/usr/bin/env python3
"""Updates of one PostgreSQL table, without any DDL, still make every backup fail.

The table's generated column calls an IMMUTABLE wrapper of timestamptz::date. For each superseded row version the connector raises
the table's oldest valid snapshot, which the backup takes for DDL. Release 0.3.0 makes the backup. --control uses built-in functions.
"""

from procedures import IS_CONTROL, erase_cluster, run_backup, run_restore

from cluster import require, run_main, wait_until
from fault_cluster import create_fault_cluster
from postgres_source import Database, Server, repeat_action

EXPRESSION = "(updated_at AT TIME ZONE 'UTC')::date" if IS_CONTROL else "get_day(updated_at)"
UPDATE = "UPDATE job SET updated_at = clock_timestamp()"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        for source in cluster.start_cluster(node_count=1, source_count=2):
            source.insert_rows(5000)
            source.start_stream(10, 0.05)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql(
            "CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'",
            f"CREATE TABLE job (id int PRIMARY KEY, updated_at timestamptz, day date GENERATED ALWAYS AS ({EXPRESSION}) STORED)",
            "INSERT INTO job VALUES (1, now())", "CREATE PUBLICATION mirror FOR TABLE job")
        cluster.execute_sql(1, f"CREATE SOURCE shop FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        wait_until(lambda: cluster.execute_sql(1, "SELECT id FROM job").rows == [("1",)], "the table is loaded")
        with repeat_action(lambda: database.execute_sql(f"BEGIN; {UPDATE}; COMMIT; {UPDATE}"), 0.25):
            status, output = run_backup(cluster, "--cut-timeout", 60)
        version_count = len(list(cluster.object_directory.glob("catalog/*")))
        require(status == 0, f"backup exited with {status=}, and the catalog has {version_count=}: {output}")
        for source in cluster.sources.values():
            source.stop_stream()
            source.ingest.kill()
        erase_cluster(cluster)
        status, output = run_restore(cluster)
        require(status == 0, output)
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        require(not cluster.find_mismatch(cluster.query_at(1, 1)), "table item differs from the model at the cut")
        if "Table job cannot be read" not in output:
            require(cluster.execute_sql(1, "SELECT id FROM job").rows == [("1",)], "table job has lost its row")
        cluster.execute_sql(1, "ALTER SOURCE shop RESUME", "ALTER SOURCE shard_1 FINISH", "ALTER SOURCE shard_2 FINISH")
        wait_until(lambda: cluster.execute_sql(1, "SELECT id FROM job").rows == [("1",)], "table job is readable after RESUME")
        return True, output


run_main("backup_takes_refused_snapshots_for_ddl", main)
