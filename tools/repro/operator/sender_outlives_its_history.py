#!/usr/bin/env python3
"""After a put-back in place, a sender that node 3 has served alone saves a row of table note into table invoice (P3, P25).

Node 3 is a majority after it has recovered another source, so it describes note. Nodes 1 and 2 are a majority of their own catalog, and give its id to invoice.
With --undetected, neither is newer than the copy.
--control creates note instead of invoice.
"""

import shutil
import sys
import time

from procedures import IS_CONTROL, put_back_copy

from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert

sys.argv.append("--in-place")
IS_DETECTED = "--undetected" not in sys.argv


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, other_source = cluster.start_cluster(source_count=2)
        source.insert_rows(1000, 1000)
        ingest = source.ingest
        cluster.kill_nodes(1)
        shutil.copytree(cluster.object_directory, cluster.directory / "copy", ignore=shutil.ignore_patterns(".uploads"))
        if IS_DETECTED:
            cluster.execute_sql(2, "CREATE ROLE after_copy")
        cluster.kill_nodes(2)
        cluster.execute_sql(3, "CREATE TABLE note (id int PRIMARY KEY)")
        wait_until(lambda: cluster.run_admin(3, "recover", other_source.name, "--lost-nodes", "1,2")
                   and cluster.execute_sql(3, "SELECT count(*) FROM system.nodes").rows == [("1",)], "node 3 is the only node", 60)
        timestamp = get_micros()
        ingest.send(encode_transaction(2, timestamp, [create_insert("note", id=7)]) + encode_heartbeat(timestamp))
        time.sleep(8)
        cluster.kill_nodes(3)
        put_back_copy(cluster)
        cluster.start_nodes(2)
        if IS_DETECTED:
            wait_until(lambda: "may have a newer catalog" in (cluster.directory / "node-2.log").read_text(), "node 2 waits", 60)
        cluster.start_nodes(1)
        cluster.wait_for_sql(1, 2)
        table_name = "note" if IS_CONTROL else "invoice"
        cluster.execute_sql(1, f"CREATE TABLE {table_name} (id int PRIMARY KEY)")
        cluster.run_admin(1, "recover", "--from-checkpoint", "--lost-nodes", "3")
        wait_until(lambda: ingest.saved_sequence == 2 or ingest.process.poll() is not None, "the sender saves sequence 2 or exits", 60)
        if ingest.saved_sequence < 2:
            return "start the sender again" in ingest.get_stderr(), f"the sender has ended: {ingest.get_stderr()}"
        cluster.execute_sql(1, f"DROP SOURCE {other_source.name}")
        rows = cluster.query_at(1, timestamp, f"SELECT id FROM {table_name}").rows
        return IS_CONTROL, f"sequence 2 inserted id 7 into note, and is saved; {table_name} has {rows=}"


run_main("sender_outlives_its_history", main)
