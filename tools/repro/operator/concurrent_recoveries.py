#!/usr/bin/env python3
"""Overlapping `admin recover` commands on several nodes, while partitions change and nodes pause, crash and restart.

No disk is lost and no command has --lost-nodes, so every acknowledged transaction must remain, and every answer must be exact.
--control runs the faults without the commands.
"""

import argparse
import itertools
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from procedures import get_http_address, run_command

from cluster import run_main
from fault_cluster import HistoryChecker, create_fault_cluster, log_event, poll_until

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--nodes", type=int, default=4)
parser.add_argument("--seconds", type=int, default=80)
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
NODE_IDS = range(1, OPTIONS.nodes + 1)


def main() -> tuple[bool, str]:
    with create_fault_cluster(OPTIONS.seed) as cluster:
        cluster.memory, faults = "1g", random.Random(OPTIONS.seed)
        # Two gateway-only nodes run the commands, and can reach members that do not reach each other.
        gateway_ids = (OPTIONS.nodes + 1, OPTIONS.nodes + 2)
        cluster.enable_peer_proxies(OPTIONS.nodes + 2)
        sources = cluster.start_cluster(OPTIONS.nodes, 3)
        cluster.extra_config = ["gateway_only = true"]
        cluster.start_nodes(*gateway_ids)
        cluster.extra_config = []
        for source in sources:
            source.insert_rows(1000, 1000)
            source.start_stream(1, 0.02)
        cluster.wait_for_sql(*gateway_ids)
        checker, deadline = HistoryChecker(cluster, cluster.processes, 0.2), time.monotonic() + OPTIONS.seconds

        def repeat_recovery(node_id: int) -> int:
            recovery_count = 0
            while time.monotonic() < deadline and not OPTIONS.control:
                recovery_count += run_command("admin", "recover", "--server", get_http_address(cluster, node_id))[1].count("continues from")
            return recovery_count

        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(repeat_recovery, node_id) for node_id in gateway_ids]
            while time.monotonic() < deadline:
                probability, node_id = faults.choice((0, 0.6, 1, 1)), faults.choice(NODE_IDS)
                links = [link for link in itertools.combinations(cluster.processes, 2)
                         if faults.random() < (probability if link[1] in NODE_IDS else 0.05)]
                fault = faults.choice((None, None, None, "pause", "kill"))
                log_event(f"{links=} {fault=} {node_id=}")
                blocked_links = {*links, *(link[::-1] for link in links)}
                cluster.blocked_links.intersection_update(blocked_links)
                cluster.blocked_links.update(blocked_links)
                if fault == "kill":
                    cluster.kill_nodes(node_id)
                    cluster.start_nodes(node_id)
                elif fault == "pause":
                    cluster.processes[node_id].send_signal(signal.SIGSTOP)
                time.sleep(faults.uniform(1, 9))
                cluster.processes[node_id].send_signal(signal.SIGCONT)
            cluster.blocked_links.clear()
        recovery_count = sum(future.result() for future in futures)
        poll_until(lambda: cluster.is_ready(*NODE_IDS), 60)
        log_event(cluster.describe_sources(gateway_ids[0]))
        for source in sources:
            source.stop_stream()
            # A sender that has lost an acknowledged transaction exits with a sequence gap.
            source.wait_until_saved()
            source.start_stream(0)
        cluster.require_exact_result(*cluster.processes)
        cluster.wait_until_ready(*NODE_IDS)
        return True, f"{recovery_count=} {checker.require_valid_history()}"


run_main("concurrent_recoveries", main)
