#!/usr/bin/env python3
"""After a copy of the store is put back in place, a running sender saves one table's rows into another (P3, P25).

Node 3 stops last, after CREATE TABLE note, for which the sender has an unsaved row. Nodes 1 and 2 detect the rollback, but keep the
incarnation, so the sender continues. CREATE TABLE invoice then takes the id of note. --control starts node 3 before that statement.
With --column, note and invoice are columns that the two histories add to one table.
"""

import shutil
import sys
import time

from procedures import IS_CONTROL, put_back_copy

from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert, poll_until

sys.argv.append("--in-place")
IS_COLUMN = "--column" in sys.argv
DDL = "ALTER TABLE entry ADD COLUMN {} int" if IS_COLUMN else "CREATE TABLE {} (id int PRIMARY KEY)"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        shutil.copytree(cluster.object_directory, cluster.directory / "copy")
        cluster.execute_sql(1, "CREATE TABLE entry (id int PRIMARY KEY)" if IS_COLUMN else "CREATE ROLE after_copy")
        cluster.kill_nodes(1, 2)
        cluster.execute_sql(3, DDL.format("note"))
        timestamp = get_micros()
        change = create_insert("entry", id=7, note=7) if IS_COLUMN else create_insert("note", id=7)
        transaction = encode_transaction(2, timestamp, [change]) + encode_heartbeat(timestamp)
        source.ingest.send(transaction)
        time.sleep(8)
        cluster.kill_nodes(3)
        put_back_copy(cluster)
        node_ids = (1, 2, 3) if IS_CONTROL else (1, 2)
        cluster.start_nodes(*node_ids)
        cluster.wait_for_sql(*node_ids)
        cluster.execute_sql(1, DDL.format("invoice"))
        if not IS_CONTROL:
            cluster.run_admin(1, "recover", "--from-checkpoint", "--lost-nodes", "3")
        poll_until(lambda: source.ingest.saved_sequence == 2 or source.ingest.process.poll() is not None, 30)
        if IS_CONTROL and source.ingest.saved_sequence < 2:
            require("start the sender again" in source.ingest.get_stderr(), f"the sender was not fenced: {source.ingest.get_stderr()}")
            source.ingest = cluster.open_ingest(source.name)
            source.ingest.send(transaction)
            wait_until(lambda: source.ingest.saved_sequence == 2, "the restarted sender saves sequence 2")
        if source.ingest.saved_sequence < 2:
            return not IS_CONTROL, f"sequence 2 was not saved: status={source.ingest.process.poll()} {source.ingest.get_stderr()}"
        rows = cluster.query_at(1, timestamp, "SELECT invoice FROM entry WHERE invoice = 7" if IS_COLUMN else "SELECT id FROM invoice").rows
        return not rows, f"sequence 2 inserted id 7 into note, and is saved; invoice has {rows=}"


run_main("sender_keeps_forked_table_id", main)
