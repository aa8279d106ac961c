#!/usr/bin/env python3
"""During an upgrade from 0.6.0, the nodes of both releases must run each other's query fragments.

Node 1 runs the release under test, and nodes 2 and 3 run 0.6.0. The analytic suites run through a gateway of each release, and
compare their answers with DuckDB's. --control runs the release under test on all nodes.
"""

import subprocess

from procedures import IS_CONTROL, get_earlier_launcher

from cluster import LAUNCHER, run_main
from fault_cluster import create_fault_cluster, log_event

SUITES_BY_DATA_SET = [[["tpch", "--scale-factor=0.1"]],
                      [["queries", "--scale-factor=0.3", *flags] for flags in ([], ["--holdout"], ["--extra"])]]


def main() -> tuple[bool, str]:
    failures, run_count = [], 0
    for suites in SUITES_BY_DATA_SET:
        with create_fault_cluster() as cluster:
            cluster.memory = "2g"
            cluster.launcher = LAUNCHER if IS_CONTROL else get_earlier_launcher("LIVEMIRROR_0_6_0")
            cluster.start_nodes(2, 3)
            cluster.wait_until_ready(2, 3)
            cluster.launcher = LAUNCHER
            cluster.start_nodes(1)
            cluster.wait_until_ready(1, 2, 3)
            load_arguments = []
            for suite in suites:
                for node_ids in ((1, 2, 3), (2, 3, 1)):
                    servers = ",".join(f"127.0.0.1:{cluster.get_port(node_id, 1)}" for node_id in node_ids)
                    result = subprocess.run([LAUNCHER, *suite, "--sources=6", "--runs=1", f"--servers={servers}", *load_arguments],
                                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=600)
                    log_event(f"{suite=} gateway_id={node_ids[0]}\n{result.stdout}")
                    load_arguments, run_count = ["--no-load"], run_count + 1
                    if result.returncode:
                        failures.append(f"{suite=} gateway_id={node_ids[0]}: {result.stdout[-300:]}")
    return not failures, f"{run_count=} {failures=}"


run_main("mixed_releases_answer_queries", main)
