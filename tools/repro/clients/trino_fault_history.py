#!/usr/bin/env python3
"""Runs a join in Trino under change load while nodes are killed, stopped and paused. Each answer must equal the model at its snapshot.

A query may fail during a fault, but Trino must answer again after each.
"""

import argparse
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main, wait_until
from fault_cluster import SQL_OFFSET, create_fault_cluster, log_event, start_thread
from pgwire import parse_timestamp
from trino_support import create_trino_command

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=10)
OPTIONS = parser.parse_args()
QUERY = ("SELECT array_join(array_agg(digest), ';') FROM (SELECT format('%s,%s,%d,%d,%d', a._source, CAST(a._snapshot_timestamp AS varchar), "
         "count(*), sum(b.amount), max(a.sequence)) digest FROM mirror.public.item a JOIN mirror.public.item b "
         "ON a._source = b._source AND a.id = b.id AND a.sequence = b.sequence GROUP BY a._source, a._snapshot_timestamp)")


def main() -> tuple[bool, str]:
    generator = random.Random(OPTIONS.seed)
    with create_fault_cluster(OPTIONS.seed) as cluster:
        for source in cluster.start_cluster(source_count=3):
            source.insert_rows(50_000)
            source.start_stream(20, 0.02)
        servers = ",".join(f"127.0.0.1:{cluster.get_port(node_id, SQL_OFFSET)}" for node_id in cluster.processes)
        trino = subprocess.Popen([*create_trino_command(cluster.directory), servers],
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        cluster.exit_stack.callback(lambda: (trino.kill(), trino.wait()))
        answers: list[str] = []
        errors: Counter[str] = Counter()

        def run_queries() -> None:
            print(QUERY, file=trino.stdin, flush=True)
            for line in trino.stdout or ():
                if line.startswith("result: error: "):
                    errors[line[15:110].strip()] += 1
                elif line.startswith("result: "):
                    answers.append(line[8:].strip())
                else:
                    continue
                print(QUERY, file=trino.stdin, flush=True)

        start_thread(run_queries)
        wait_until(lambda: answers or errors, "Trino has started", 180)
        require(answers, f"{errors=}")
        for _ in range(OPTIONS.rounds):
            node_id, fault = generator.randint(1, 3), generator.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP))
            time.sleep(generator.random())
            cluster.processes[node_id].send_signal(fault)
            time.sleep(5)
            if fault == signal.SIGSTOP:
                cluster.processes[node_id].send_signal(signal.SIGCONT)
            else:
                cluster.processes[node_id].wait(60)
                cluster.start_nodes(node_id)
            cluster.wait_until_ready(1, 2, 3)
            answer_count = len(answers)
            log_event(f"{fault.name} {node_id=} {answer_count=} error_count={errors.total()}")
            wait_until(lambda: len(answers) > answer_count + 1, "Trino answers again")
        for answer in list(answers):
            rows = [row.split(",") for row in answer.split(";")]
            snapshot = parse_timestamp(rows[0][1].replace(" UTC", "+00"))
            expected = sorted((name, rows[0][1], *source.get_digest(snapshot)) for name, source in cluster.sources.items())
            require(sorted((*row[:2], *map(int, row[2:])) for row in rows) == expected, f"{answer=} {expected=}")
        return True, f"answer_count={len(answers)} errors={dict(errors)}"


run_main("trino_fault_history", main)
