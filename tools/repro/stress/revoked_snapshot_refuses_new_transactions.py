#!/usr/bin/env python3
"""A full disk revokes an idle transaction's snapshot while the watermark is constant. New transactions must work once space is free.

It needs root. --control ends the idle transaction after the revocation.
"""

import shutil
import time

from stress_support import IS_CONTROL, mount_data_directory

from cluster import run_main, wait_until
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        data_directory = mount_data_directory(cluster, 1, "600m")
        source, = cluster.start_cluster(node_count=1)
        source.insert_rows(5000)
        cluster.require_exact_result(1)
        transaction = "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM item"
        with cluster.open_connection(1) as idle_connection:
            for statement in transaction:
                idle_connection.execute(statement)
            wait_until(lambda: cluster.execute_sql(1, "TABLE system.pins").rows, "the snapshot is pinned")
            (data_directory / "filler").write_bytes(bytes(shutil.disk_usage(data_directory).free - (100 << 20)))
            wait_until(lambda: not cluster.execute_sql(1, "TABLE system.pins").rows, "the snapshot is revoked")
            (data_directory / "filler").unlink()
            if IS_CONTROL:
                idle_connection.execute("ROLLBACK")
            time.sleep(2)
            rows = cluster.execute_sql(1, *transaction).rows
            return rows == [("5000",)], f"{rows=}"


run_main("revoked_snapshot_refuses_new_transactions", main)
