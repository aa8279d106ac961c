#!/usr/bin/env python3
"""With one serving replica, a sender that cannot reach that node fills the log, and stops every source (P69, P71).

The leadership moves to a member that hears the sender. It does not serve, so it writes no checkpoint. --control keeps two serving replicas.
Needs root, like network_cluster.py.
"""

import random
import sys

from network_cluster import create_network_cluster, enter_network_namespace
from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main
from fault_cluster import create_insert, poll_until, start_thread

TRANSACTION_COUNT, ROW_COUNT, VALUE_BYTES = 1400, 10, 50_000


def main() -> tuple[bool, str]:
    with create_network_cluster() as cluster:
        cluster.extra_config = ['log_budget = "512m"']
        cluster.start_cluster(source_count=0)
        require(cluster.run_admin(1, "serving-replicas", "2" if "--control" in sys.argv else "1"), "admin serving-replicas failed")
        cluster.execute_sql(1, "CREATE TABLE document (id integer PRIMARY KEY, content bytea)", "CREATE SOURCE busy")
        other_source = cluster.create_source("other")
        other_source.insert_rows(5000)
        other_source.start_stream(1, 0.05)
        ingest = cluster.open_ingest("busy")
        ingest.send(encode_heartbeat(get_micros()))
        require(poll_until(lambda: ingest.watermark, 30), "the first heartbeat was not saved")
        cluster.wait_until_ready(1, 2, 3)
        cluster.set_rules(cluster.match_sender_packets("busy", cluster.get_node_ids(1, "busy", "serving_node_ids")[0]))

        def send_transactions() -> None:
            for sequence in range(1, TRANSACTION_COUNT + 1):
                ingest.send(encode_transaction(sequence, get_micros(), (
                    create_insert("document", id=row_id, content="\\x" + random.randbytes(VALUE_BYTES).hex()) for row_id in range(ROW_COUNT))))
        start_thread(send_transactions)
        while (saved_sequence := ingest.saved_sequence) < TRANSACTION_COUNT:
            if not poll_until(lambda: ingest.saved_sequence > saved_sequence, 40):
                return False, (f"{saved_sequence=} for 40 s, and the other source has saved nothing for "
                               f"{(get_micros() - other_source.ingest.watermark) // 1_000_000} s: {cluster.describe_sources(1)}")
        return True, f"{TRANSACTION_COUNT} transactions were saved"


enter_network_namespace()
run_main("sole_serving_replica_fills_log", main)
