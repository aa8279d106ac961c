#!/usr/bin/env python3
"""Six sources write to more tables than three nodes with memory = "1g" hold. Their senders must wait, and no replica may stop.

What is saved must be readable after a restart with the same memory, and the rest must be saved once memory is raised.
--control uses a tenth of the tables.
"""

from stress_support import IS_CONTROL, describe_exits, read_node_log, save_node_logs
from cluster import Ingest, encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, log_event, start_thread
from table_load import TableSet

TABLES = TableSet("table", 800 if IS_CONTROL else 8000, 2, 2)
SOURCE_COUNT, FITTING_SOURCE_COUNT, SAMPLE_INTERVAL, TIMEOUT = 6, 2, 100, 150


def require_running_replicas(cluster: FaultCluster) -> None:
    require(not describe_exits(cluster), f"exits={describe_exits(cluster)}")
    for node_id in cluster.processes:
        log = read_node_log(cluster, node_id)
        require("row bitmaps of this node's replicas" not in log and "OutOfMemoryError" not in log,
                f"expected backpressure, but a replica on {node_id=} ran out of memory")


def require_saved_rows(cluster: FaultCluster, ingests: dict[str, Ingest], timestamp: int) -> None:
    names = sorted(name for name, ingest in ingests.items() if ingest.watermark == timestamp)
    log_event(f"reading {names}")
    settings = f"SET snapshot_sources = '{','.join(names)}'", f"SET min_snapshot_timestamp = '{timestamp}'"
    wait_until(lambda: cluster.execute_sql(1, *settings, "TABLE table_0"), f"{names} are readable", TIMEOUT)
    for table in TABLES.list_names()[::-SAMPLE_INTERVAL]:
        rows = sorted(cluster.execute_sql(1, *settings, f"SELECT _source, * FROM {table}").rows)
        require(rows == [(name, "1", "x1") for name in names], f"{table=} has {rows=}")
    require_running_replicas(cluster)


def restart_nodes(cluster: FaultCluster, memory: str) -> None:
    log_event(f"restarting with {memory=}")
    cluster.kill_nodes(1, 2, 3)
    cluster.memory = memory
    cluster.start_nodes(1, 2, 3)
    cluster.wait_until_ready(1, 2, 3)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        save_node_logs(cluster)
        cluster.memory = "1g"
        cluster.start_cluster(source_count=0)
        TABLES.create_tables(cluster)
        names = [f"shard_{index}" for index in range(SOURCE_COUNT)]
        cluster.execute_sql(1, "SET statement_timeout = 0", *(f"CREATE SOURCE {name}" for name in names))
        ingests, timestamp = {name: cluster.open_ingest(name) for name in names}, get_micros()
        transaction = encode_transaction(1, timestamp, TABLES.create_inserts(1)) + encode_heartbeat(timestamp)

        def is_saved(name: str) -> bool:
            require_running_replicas(cluster)
            return ingests[name].watermark == timestamp

        for index, name in enumerate(names):
            start_thread(ingests[name].send, transaction)
            if index < FITTING_SOURCE_COUNT:
                wait_until(lambda: is_saved(name), f"{name} is saved", TIMEOUT)
        for name in names:
            wait_until(lambda: is_saved(name) or "raise its memory" in cluster.get_source_column(1, name, "error"),
                       f"{name} is saved or waits for memory", TIMEOUT)
        waiting_count = sum(not is_saved(name) for name in names)
        require_saved_rows(cluster, ingests, timestamp)
        restart_nodes(cluster, "1g")
        require_saved_rows(cluster, ingests, timestamp)
        restart_nodes(cluster, "2g")
        wait_until(lambda: all(map(is_saved, names)), "all sources are saved", TIMEOUT)
        require_saved_rows(cluster, ingests, timestamp)
        return True, f"{waiting_count=} sources waited for memory, and all saved rows were readable"


run_main("tables_above_metadata_budget", main)
