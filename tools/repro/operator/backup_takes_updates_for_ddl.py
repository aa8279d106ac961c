#!/usr/bin/env python3
"""A few updates a second on a PostgreSQL source, without any DDL, make every backup fail.

The table has a generated column that calls a user's function on a TOASTed value. When a row version is already superseded, the
connector raises the table's oldest valid snapshot in the catalog. The backup takes each such catalog version for DDL, and waits
for new checkpoints of all sources. Release 0.3.0 makes the backup. --control uses a built-in function.
"""

from procedures import IS_CONTROL, run_backup

from cluster import require, run_main, wait_until
from fault_cluster import create_fault_cluster
from postgres_source import Database, Server, repeat_action

UPDATE = "UPDATE document SET view_count = view_count + 1"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        for source in cluster.start_cluster(source_count=2):
            source.insert_rows(5000)
            source.start_stream(10, 0.05)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql(
            "CREATE FUNCTION count_characters(text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT length($1)'",
            "CREATE TABLE document (id int PRIMARY KEY, view_count int, body text STORAGE EXTERNAL, "
            f"size int GENERATED ALWAYS AS ({'length' if IS_CONTROL else 'count_characters'}(body)) STORED)",
            "INSERT INTO document VALUES (1, 0, repeat('x', 5000))", "CREATE PUBLICATION mirror FOR TABLE document")
        cluster.execute_sql(1, f"CREATE SOURCE shop FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        wait_until(lambda: cluster.execute_sql(1, "SELECT size FROM document").rows == [("5000",)], "the table is loaded")
        with repeat_action(lambda: database.execute_sql(f"BEGIN; {UPDATE}; COMMIT; {UPDATE}"), 0.25):
            status, output = run_backup(cluster, "--cut-timeout", 60)
        require(database.execute_sql("SELECT view_count FROM document") != [("0",)], "no update has committed")
        version_count = len(list(cluster.object_directory.glob("catalog/*")))
        return status == 0, f"backup exited with {status=}, and the catalog has {version_count=}: {output}"


run_main("backup_takes_updates_for_ddl", main)
