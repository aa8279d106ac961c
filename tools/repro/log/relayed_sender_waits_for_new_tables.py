#!/usr/bin/env python3
"""A sender that is short of bandwidth relays through one member. Its first changes to 200 tables must not stop its saving.

--control changes only 20 tables. Needs root, nft and tc.
"""

import itertools
import os
import subprocess
import sys
import time

from network_cluster import create_network_cluster, enter_network_namespace
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, wait_until
from fault_cluster import INGEST_OFFSET, create_insert

TABLE_COUNT = 20 if "--control" in sys.argv else 200
WARM_UP_COUNT, MEASURED_COUNT = 500, 1000


def main() -> tuple[bool, str]:
    with create_network_cluster() as cluster:
        cluster.start_cluster(source_count=0)
        cluster.execute_sql(1, ";".join(f"CREATE TABLE t{index} (id int PRIMARY KEY, body bytea)" for index in range(TABLE_COUNT)),
                            "CREATE SOURCE shard_1")
        # The sender needs 4 Mbit/s for each member that it writes to.
        for command in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 8mbit",
                        *(f"filter add dev lo parent 1: protocol ip u32 match ip dport {cluster.get_port(node_id, INGEST_OFFSET)} "
                          "0xffff flowid 1:1" for node_id in cluster.processes)):
            subprocess.run(["tc", *command.split()], check=True)
        ingest = cluster.open_ingest("shard_1")
        commit_times = [0]
        for sequence in range(1, WARM_UP_COUNT + MEASURED_COUNT + 1):
            commit_times.append(get_micros())
            insert = create_insert(f"t{max(0, sequence - WARM_UP_COUNT) // 5 % TABLE_COUNT}", id=sequence, body="\\x" + os.urandom(10_000).hex())
            ingest.send(encode_transaction(sequence, commit_times[-1], [insert]) + encode_heartbeat(commit_times[-1]))
            time.sleep(0.02)
        wait_until(lambda: ingest.saved_sequence == sequence, "all transactions are saved")
        max_lag_millis = max((save_time - commit_times[previous[1] + 1]) // 1000
                             for previous, (save_time, _, _) in itertools.pairwise(ingest.acknowledgements)
                             if WARM_UP_COUNT <= previous[1] < sequence)
        return max_lag_millis < 2000, f"{max_lag_millis=}"


if __name__ == "__main__":
    enter_network_namespace()
    run_main("relayed_sender_waits_for_new_tables", main)
