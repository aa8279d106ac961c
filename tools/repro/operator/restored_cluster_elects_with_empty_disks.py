#!/usr/bin/env python3
"""In a cluster that was once restored, a source continues without `admin recover` after it has lost two disks.

Node 3 stops, and nodes 1 and 2 save three more transactions. Both then lose their disks, and all nodes start. The source must wait, and
`admin recover` must report the loss. --case recovered begins with a recovery from a checkpoint instead of a restore, and --control with neither.
"""

import argparse
import time

from procedures import erase_cluster, get_http_address, run_backup, run_command, run_restore

from cluster import require, run_main
from fault_cluster import DIGEST_QUERY, create_fault_cluster, log_event, poll_until

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--case", choices=("restored", "recovered"), default="restored")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 600"]
        source, = cluster.start_cluster()
        source.insert_rows(300, 100)
        require(run_backup(cluster)[0] == 0, "the backup failed")
        if not OPTIONS.control:
            source.ingest.kill()
            if OPTIONS.case == "restored":
                erase_cluster(cluster)
                require(run_restore(cluster)[0] == 0, "the restore failed")
                cluster.start_nodes(1, 2, 3)
            else:
                cluster.kill_nodes(1, 2, 3)
                cluster.wipe_nodes(1, 2, 3)
                cluster.start_nodes(1, 2, 3)
                cluster.wait_for_sql(1, 2, 3)
                require(cluster.run_admin(1, "recover"), "the first recovery failed")
            cluster.wait_until_ready(1, 2, 3)
            source.restart_sender(1)
        source.insert_rows(300, 100)
        time.sleep(1)
        log_event(cluster.describe_sources(1))
        cluster.kill_nodes(3)
        source.insert_rows(300, 100)
        saved_sequence = source.ingest.saved_sequence
        source.ingest.kill()
        cluster.kill_nodes(1, 2)
        cluster.wipe_nodes(1, 2)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_for_sql(1, 2, 3)
        has_answered = poll_until(lambda: cluster.execute_sql(1, "SET statement_timeout = '2s'", DIGEST_QUERY), 10)
        state = f"{saved_sequence=} {has_answered=} answer={cluster.describe_query(1) if has_answered else None} sources={cluster.describe_sources(1)}"
        _, output = run_command("admin", "recover", "--server", get_http_address(cluster, 1))
        return not has_answered and "is lost" in output, f"{state} recover_output={output}"


run_main("restored_cluster_elects_with_empty_disks", main)
