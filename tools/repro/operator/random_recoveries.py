#!/usr/bin/env python3
"""`admin recover` at random moments of partitions and pauses under load, without --lost-nodes.

No command may announce a loss, since no disk is lost and no node is given up. So every acknowledged transaction must remain.
"""

import argparse
import itertools
import random
import signal
import threading
import time

from procedures import get_http_address, run_command

from cluster import require, run_main
from fault_cluster import create_fault_cluster, log_event, poll_until

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=10)
OPTIONS = parser.parse_args()
NODE_IDS = (1, 2, 3, 4)
# Timing decides whether a round needs a recovery, and a run without one has not tested the command.
MAX_EXTRA_ROUND_COUNT = 30


def main() -> tuple[bool, str]:
    with create_fault_cluster(OPTIONS.seed) as cluster:
        cluster.memory, faults, recovery_count = "1g", random.Random(OPTIONS.seed), 0
        cluster.enable_peer_proxies(len(NODE_IDS))
        sources = cluster.start_cluster(len(NODE_IDS), 4)
        for source in sources:
            source.insert_rows(1000, 1000)
            source.start_stream(1, 0.005)

        def remove_faults() -> None:
            cluster.blocked_links.clear()
            for process in cluster.processes.values():
                process.send_signal(signal.SIGCONT)

        for round_index in range(OPTIONS.rounds + MAX_EXTRA_ROUND_COUNT):
            if round_index >= OPTIONS.rounds and recovery_count:
                break
            server_id, paused_id, *_ = faults.sample(NODE_IDS, 2)
            links = [link for link in itertools.combinations(NODE_IDS, 2) if faults.random() < (0.1 if server_id in link else 0.9)]
            cluster.blocked_links.update(links, (link[::-1] for link in links))
            if faults.random() < 0.3:
                cluster.processes[paused_id].send_signal(signal.SIGSTOP)
            log_event(f"{server_id=} {links=}")
            repair = threading.Timer(faults.uniform(3, 20), remove_faults)
            repair.start()
            time.sleep(faults.uniform(0, 2))
            _, output = run_command("admin", "recover", "--server", get_http_address(cluster, server_id))
            require("send again" not in output, f"a loss was announced: {output}")
            recovery_count += output.count("No saved transaction is lost")
            repair.cancel()
            remove_faults()
            poll_until(lambda: cluster.is_ready(*NODE_IDS), 20)
        for source in sources:
            source.stop_stream()
            # A sender that has lost an acknowledged transaction exits with a sequence gap.
            source.wait_until_saved()
            source.start_stream(0)
        cluster.require_exact_result(*NODE_IDS)
        return recovery_count > 0, f"{recovery_count=}"


run_main("random_recoveries", main)
