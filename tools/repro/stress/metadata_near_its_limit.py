#!/usr/bin/env python3
"""Nodes with memory = "1g" hold nearly as many tables and files as their heaps admit.

--case outage: eight more sources write to one node until they stall, while S3 is down. The control has no outage.
--case returning_replica: node 3 is down while its sources outgrow its limit. The control writes only what fits.
"""

import argparse
import re
import subprocess
import time

from stress_support import (IS_CONTROL, BulkSender, describe_exits, find_jdk_program, read_node_log, save_node_logs, set_s3_fault,
                            start_document_cluster, wait_for_stall)
from cluster import Ingest, encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, log_event, poll_until
from table_load import TableSet

TIMEOUT = 150


def require_running_nodes(cluster: FaultCluster) -> None:
    require(not describe_exits(cluster), f"exits={describe_exits(cluster)}")
    for node_id in cluster.processes:
        require("OutOfMemoryError" not in read_node_log(cluster, node_id), f"{node_id=} has exhausted its heap")


def measure_live_heap(cluster: FaultCluster, node_id: int) -> int:
    """Return the MiB of reachable objects."""
    histogram = subprocess.run([find_jdk_program(cluster, "jcmd"), str(cluster.processes[node_id].pid), "GC.class_histogram"],
                               capture_output=True, text=True, timeout=TIMEOUT).stdout
    match = re.search(r"^Total\s+\d+\s+(\d+)", histogram, re.MULTILINE)
    assert match, f"no heap histogram of {node_id=}: exits={describe_exits(cluster)}"
    return int(match[1]) >> 20


def fill_tables(cluster: FaultCluster, tables: TableSet, names: list[str]) -> dict[str, Ingest]:
    ingests, timestamp = {name: cluster.open_ingest(name) for name in names}, get_micros()
    for ingest in ingests.values():
        ingest.send(encode_transaction(1, timestamp, tables.create_inserts(1)) + encode_heartbeat(timestamp))
    wait_until(lambda: all(ingest.watermark == timestamp for ingest in ingests.values()), f"{names} are saved", TIMEOUT)
    log_event(f"filled {tables.table_count} tables of {names}")
    return ingests


def check_outage(cluster: FaultCluster) -> tuple[bool, str]:
    tables, names = TableSet("table", 2000, 2, 2), [f"filler_{index}" for index in range(11)]
    cluster.enable_s3(1)
    start_document_cluster(cluster, 8, 1)
    tables.create_tables(cluster)
    cluster.execute_sql(1, "SET statement_timeout = 0", *(f"CREATE SOURCE {name}" for name in names))
    for ingest in fill_tables(cluster, tables, names).values():
        ingest.finish()
    time.sleep(15)
    idle_mib = measure_live_heap(cluster, 1)
    log_event(f"{idle_mib=}")
    set_s3_fault(cluster, None if IS_CONTROL else "unavailable")
    sender = BulkSender(cluster, 8, 400, 1, key_count=20_000)
    has_stalled = wait_for_stall(sender, 10, 60)
    require_running_nodes(cluster)
    peak_mib = measure_live_heap(cluster, 1)
    log_event(f"{peak_mib=} {has_stalled=} saved_count={sum(sender.saved_sequences)} {cluster.describe_sources(1)[:600]}")
    set_s3_fault(cluster, None)
    sender.stop_inserts()
    time.sleep(2)
    wait_until(lambda: require_running_nodes(cluster) or sender.saved_sequences == sender.committed_sequences,
               "all transactions are saved", TIMEOUT)
    return True, f"the live heap had {idle_mib=} and {peak_mib=} of 384, and the node caught up"


def check_returning_replica(cluster: FaultCluster) -> tuple[bool, str]:
    tables, names = TableSet("table", 4000, 2, 2), [f"shard_{index}" for index in range(12)]
    cluster.start_cluster(source_count=0)
    tables.create_tables(cluster)
    cluster.execute_sql(1, "SET statement_timeout = 0", *(f"CREATE SOURCE {name}" for name in names))
    cluster.wait_until_ready(1, 2, 3)
    names = [name for name in names if 3 in cluster.get_node_ids(1, name, "serving_node_ids")]
    require(len(names) == 8, f"expected node 3 to serve 8 sources, got {names}")
    names = names[:2] if IS_CONTROL else names
    cluster.kill_nodes(3)
    ingests = fill_tables(cluster, tables, names)
    cluster.start_nodes(3)
    cluster.wait_for_sql(3)
    error_text = "row bitmaps of this node's replicas"
    wait_until(lambda: cluster.is_ready(3) or error_text in read_node_log(cluster, 3), "node 3 is ready or lacks memory", TIMEOUT)
    is_ready = poll_until(lambda: cluster.is_ready(3), 20)
    log_event(f"{is_ready=} {cluster.describe_sources(1)}")
    timestamp = get_micros()
    for ingest in ingests.values():
        ingest.send(encode_heartbeat(timestamp))
    settings = f"SET snapshot_sources = '{','.join(names)}'", f"SET min_snapshot_timestamp = '{timestamp}'"
    for node_id in cluster.processes:
        wait_until(lambda: cluster.execute_sql(node_id, *settings, "SELECT count(*) FROM table_0").rows == [(str(len(names)),)],
                   f"{node_id=} answers at {timestamp=}")
    require_running_nodes(cluster)
    return is_ready, "node 3 is ready" if is_ready else "all nodes answer, but a replica of node 3 has stopped for lack of heap"


def main() -> tuple[bool, str]:
    cases = {"outage": check_outage, "returning_replica": check_returning_replica}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=cases, required=True)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    with create_fault_cluster() as cluster:
        save_node_logs(cluster)
        cluster.memory = "1g"
        return cases[options.case](cluster)


run_main("metadata_near_its_limit", main)
