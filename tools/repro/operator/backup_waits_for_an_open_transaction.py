#!/usr/bin/env python3
"""A backup must not wait for the end of one source's open transaction because an unrelated table was created earlier.

A staged source has saved one transaction, and is inside a second, large one. --control creates no table.
"""

import time

from procedures import IS_CONTROL, run_backup

from cluster import encode_transaction, get_micros, run_main
from fault_cluster import create_fault_cluster, create_insert


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(5000)
        source.start_stream(10)
        staged = cluster.create_source("staged", "WITH (staged = true)")
        staged.insert_rows(5000)
        run_backup(cluster)
        changes = (create_insert("item", id=index, amount=index * 1_000_003, sequence=2) for index in range(5000, 300_000))
        staged.ingest.send(encode_transaction(2, get_micros(), changes).removesuffix(b'{"op":"commit"}\n'))
        time.sleep(2)
        if not IS_CONTROL:
            cluster.execute_sql(1, "CREATE TABLE unrelated (id int PRIMARY KEY)")
        status, output = run_backup(cluster, "--cut-timeout", 40)
        return status == 0, f"{output} sources={cluster.describe_sources(1)}"


run_main("backup_waits_for_an_open_transaction", main)
