#!/usr/bin/env python3
"""Some of PostgreSQL's DDL changes rows without a record of Debezium, and without a difference in the heartbeat's report.

`--control` runs no such DDL.
"""

import sys
import threading
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import find_base_port, run_main, wait_until
from debezium_source import read_manual_settings
from kafka_processes import KAFKA_DIRECTORY, start_broker, start_class
from pgwire import SqlError
from postgres_source import Database, create_postgres_context

STATEMENTS_BY_TABLE = {
    "converted": "ALTER TABLE converted ALTER amount TYPE int USING amount * 100",
    "truncated": "TRUNCATE truncated_1",
    "attached": "CREATE TABLE filled (LIKE attached); INSERT INTO filled VALUES (2, 2); "
                "ALTER TABLE attached ATTACH PARTITION filled FOR VALUES IN (2)",
}


def start_debezium(cleanup: ExitStack, directory: Path, port: int, database: Database) -> None:
    settings = read_manual_settings("PostgreSQL", "shop") | {"heartbeat.interval.ms": 100}
    manual_lines = "".join(f"{name}={value}\n" for name, value in settings.items()).replace("dbz_publication", "mirror")
    converter = "org.apache.kafka.connect.json.JsonConverter"
    (directory / "worker.properties").write_text(
        f"bootstrap.servers=127.0.0.1:{port}\nlisteners=http://127.0.0.1:{port + 2}\nplugin.path={KAFKA_DIRECTORY}/plugins\n"
        f"plugin.discovery=service_load\nkey.converter={converter}\nvalue.converter={converter}\noffset.storage.file.filename=offsets\n"
        "value.converter.replace.null.with.default=false\n")
    (directory / "shop.properties").write_text(
        f"name=shop\ntopic.prefix=shop\nconnector.class=io.debezium.connector.postgresql.PostgresConnector\nplugin.name=pgoutput\n"
        f"publication.name=mirror\ndatabase.hostname=127.0.0.1\ndatabase.port={database.server.port}\ndatabase.user=livemirror\n"
        f"database.dbname={database.name}\nproducer.override.linger.ms=0\npoll.interval.ms=10\n{manual_lines}")
    worker = start_class(cleanup, directory, "org.apache.kafka.connect.cli.ConnectStandalone", "worker.properties", "shop.properties")
    threading.Thread(target=worker.stdout.read, daemon=True).start()


def main() -> tuple[bool, str]:
    with create_postgres_context(18) as context, ExitStack() as cleanup:
        cluster, port = context.cluster, find_base_port()
        database = context.create_database(
            *(f"CREATE TABLE {name} (id int PRIMARY KEY, amount int) PARTITION BY LIST (id); "
              f"CREATE TABLE {name}_1 PARTITION OF {name} FOR VALUES IN (1); INSERT INTO {name} VALUES (1, 1)" for name in STATEMENTS_BY_TABLE),
            publication=f"TABLE control, {', '.join(STATEMENTS_BY_TABLE)} WITH (publish_via_partition_root)")

        def wait_for_marker(marker_id: int) -> None:
            database.execute_sql(f"INSERT INTO control VALUES ({marker_id})")
            wait_until(lambda: cluster.execute(f"SELECT id FROM control WHERE id = {marker_id}").rows, f"marker_id={marker_id} has arrived", 180)

        def is_wrong(name: str) -> bool:
            query = f"SELECT * FROM {name} ORDER BY id"
            try:
                return cluster.execute(query).rows != database.execute_sql(query)
            except SqlError:
                return False

        start_broker(cleanup, cluster.temporary_directory, port)
        start_debezium(cleanup, cluster.temporary_directory, port, database)
        wait_until(lambda: cluster.execute(f"CREATE SOURCE shop FROM KAFKA 'kafka://127.0.0.1:{port}/shop?connect.url=http://127.0.0.1:{port + 2}' WITH (accept_lossy_records = true)"), "the topics exist", 180)
        wait_for_marker(1)
        if "--control" not in sys.argv:
            database.execute_sql(*STATEMENTS_BY_TABLE.values())
        database.execute_sql("SELECT pg_sleep(3)")
        wait_for_marker(2)
        wrong_names = [name for name in STATEMENTS_BY_TABLE if is_wrong(name)]
        return not wrong_names, f"{len(wrong_names)} tables differ from PostgreSQL: {wrong_names}"


run_main("ddl_changes_rows_silently", main)
