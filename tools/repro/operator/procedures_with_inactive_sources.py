#!/usr/bin/env python3
"""Upgrades, drains, backs up, restores and recovers a 0.3.0 cluster whose sources are finished, staged, silent or unreachable.

One sender has died inside a transaction, and one inside a load. --control runs the release under test from the start.
"""

import signal
import time

from procedures import (IS_CONTROL, erase_cluster, get_earlier_launcher, get_http_address, run_backup, run_command, run_restore)

from cluster import LAUNCHER, encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import DIGEST_QUERY, FaultCluster, create_fault_cluster, create_insert, log_event
from postgres_source import Database, Server

ROW_COUNTS = {"finished": 5000, "activated": 5000, "staged": 5000, "open_transaction": 5000, "finished_database": 100, "stopped_database": 100}


def check_sources(cluster: FaultCluster, label: str) -> None:
    try:
        cluster.wait_until_ready(*cluster.processes)
    finally:
        log_event(f"{label}: " + cluster.describe_query(2, "SELECT name, state, log_node_ids, left(error, 60) FROM system.sources"))
    for name, row_count in ROW_COUNTS.items():
        rows = cluster.execute_sql(2, f"SET snapshot_sources = '{name}'", DIGEST_QUERY).rows
        require([row[:2] for row in rows] == [(name, str(row_count))], f"{label}: {name=} has {rows=}, expected {row_count=}")
    cluster.execute_sql(2, "DROP TABLE IF EXISTS unused; CREATE TABLE unused (id citext PRIMARY KEY)")


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.launcher = LAUNCHER if IS_CONTROL else get_earlier_launcher("LIVEMIRROR_0_3_0")
        cluster.start_cluster(source_count=0)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql("CREATE TABLE item (id bigint PRIMARY KEY, amount bigint NOT NULL, sequence bigint NOT NULL)",
                             "INSERT INTO item SELECT n, n, 1 FROM generate_series(1, 100) n", "CREATE PUBLICATION mirror FOR ALL TABLES")
        for name in ("finished_database", "stopped_database"):
            cluster.execute_sql(1, f"CREATE SOURCE {name} FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        wait_until(lambda: len(cluster.execute_sql(1, DIGEST_QUERY).rows) == 2, "the databases are loaded")
        for name in ("finished", "activated", "staged", "open_transaction", "open_first_transaction", "open_load", "heartbeat_only"):
            cluster.create_source(name, "" if name == "finished" else "WITH (staged = true)")
        for name, source in cluster.sources.items():
            if name in ROW_COUNTS:
                source.insert_rows(5000)
            if name.endswith("transaction"):
                changes = (create_insert("item", id=-number, amount=1, sequence=1) for number in range(1, 150_000))
                source.ingest.send(encode_transaction(len(source.log) + 1, get_micros(), changes).removesuffix(b'{"op":"commit"}\n'))
            elif name == "open_load":
                source.ingest.send(encode_transaction(1, 1000, [{"op": "load_begin", "table": "item"}]))
            elif name == "heartbeat_only":
                source.ingest.send(encode_heartbeat(get_micros()))
        time.sleep(3)
        for source in cluster.sources.values():
            source.ingest.kill()
        cluster.execute_sql(1, "CREATE SOURCE empty", "CREATE SOURCE without_sender WITH (staged = true)",
                            *(f"ALTER SOURCE {name} FINISH" for name in ("empty", "finished", "activated", "finished_database")),
                            "ALTER SOURCE activated ACTIVATE")
        server.stop_server()
        check_sources(cluster, "start")
        cluster.launcher = LAUNCHER
        for node_id in (1, 2, 3):
            cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.start_nodes(node_id)
            check_sources(cluster, f"upgrade of {node_id=}")
        cluster.start_nodes(4)
        cluster.wait_for_sql(4)
        require(run_command("admin", "drain", 3, "--server", get_http_address(cluster, 1))[0] == 0, "admin drain failed")
        cluster.kill_nodes(3)
        del cluster.processes[3]
        check_sources(cluster, "drain")
        status, output = run_backup(cluster, "--cut-timeout", 60)
        require(status == 0, f"backup failed: {output}")
        erase_cluster(cluster)
        require(run_restore(cluster)[0] == 0, "restore failed")
        cluster.start_nodes(*cluster.processes)
        check_sources(cluster, "restore")
        cluster.kill_nodes(*cluster.processes)
        cluster.wipe_nodes(*cluster.processes)
        cluster.start_nodes(*cluster.processes)
        cluster.wait_for_sql(*cluster.processes)
        require(run_command("admin", "recover", "--server", get_http_address(cluster, 1))[0] == 0, "admin recover failed")
        check_sources(cluster, "recovery")
        status, output = run_backup(cluster, "--cut-timeout", 60)
        return status == 0, output


run_main("procedures_with_inactive_sources", main)
