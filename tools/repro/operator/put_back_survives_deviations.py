#!/usr/bin/env python3
"""A put-back that deviates from docs/recovery.md loses no row of the copy, and undoes no later REVOKE.

  --case empty_first    A node with an empty disk starts before the others, which must then refuse to start. The documented remedy follows.
  --case killed_start   All nodes are killed as soon as one has written its catalog to the copy.

With --control, the put-back follows the procedure.
"""

import shutil

from procedures import put_back_copy

from cluster import require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster
from role_sessions import parse_arguments, run_cases

NODE_IDS = (1, 2, 3)


def start_empty_node_first(cluster: FaultCluster) -> None:
    second_copy = shutil.copytree(cluster.object_directory, cluster.directory / "second-copy")
    cluster.wipe_nodes(3)
    cluster.start_nodes(3)
    wait_for_catalog_write(cluster)
    cluster.start_nodes(1, 2)
    wait_until(lambda: all(cluster.processes[node_id].poll() for node_id in (1, 2)), "nodes 1 and 2 refuse to start", 90)
    cluster.kill_nodes(3)
    cluster.wipe_nodes(3)
    cluster.object_directory = second_copy
    cluster.start_nodes(1)
    wait_until(lambda: "may have a newer catalog" in (cluster.directory / "node-1.log").read_text(), "node 1 waits", 60)
    cluster.start_nodes(2, 3)


def kill_first_start(cluster: FaultCluster) -> None:
    cluster.start_nodes(*NODE_IDS)
    wait_for_catalog_write(cluster)
    cluster.kill_nodes(*NODE_IDS)
    cluster.start_nodes(*NODE_IDS)


def wait_for_catalog_write(cluster: FaultCluster) -> None:
    directory = cluster.object_directory / "catalog"
    copied_paths = set(directory.iterdir())
    wait_until(lambda: set(directory.iterdir()) - copied_paths, "a node writes a catalog version", 90)


def main() -> tuple[bool, str]:
    deviations = {"empty_first": start_empty_node_first, "killed_start": kill_first_start}
    arguments = parse_arguments(__doc__, deviations)

    def check_case(name: str) -> None:
        with create_fault_cluster() as cluster:
            cluster.memory = "1g"
            source, = cluster.start_cluster()
            source.insert_rows(1000, 1000)
            cluster.execute_sql(1, "CREATE TABLE ledger AS SELECT 1 AS id", "CREATE USER ana", "GRANT SELECT ON ledger TO ana")
            shutil.copytree(cluster.object_directory, cluster.directory / "copy")
            cluster.execute_sql(1, "INSERT INTO ledger VALUES (2)", "REVOKE SELECT ON ledger FROM ana")
            source.insert_rows(1000, 1000)
            source.ingest.kill()
            cluster.kill_nodes(*NODE_IDS)
            put_back_copy(cluster)
            cluster.start_nodes(*NODE_IDS) if arguments.control else deviations[name](cluster)
            cluster.wait_for_sql(*NODE_IDS)
            wait_until(lambda: cluster.run_admin(1, "recover", "--from-checkpoint"), "admin recover succeeds", 90)
            source.restart_sender(1)
            source.start_stream(2, 0.1)
            cluster.require_exact_result(*NODE_IDS, timeout=90)
            for node_id in NODE_IDS:
                rows = cluster.execute_sql(node_id, "SELECT min(id), has_table_privilege('ana', 'ledger', 'SELECT') FROM ledger").rows
                require(rows == [("1", "f")], f"{node_id=} has {rows=}")

    return run_cases(arguments.case, check_case)


run_main("put_back_survives_deviations", main)
