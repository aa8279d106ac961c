#!/usr/bin/env python3
"""Deletes and inserts hot keys while another source is silent, and compares every row with a model, also after crashes.

Each round checks the busy source's newest snapshot and the stalled one, by scans and by key lookups, on every node.
"""

import argparse
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, require, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=5)
parser.add_argument("--key-type", choices=("bigint", "text", "citext"), default="citext")
OPTIONS = parser.parse_args()
KEY_FORMATS = {"bigint": ["%d"], "text": ["k%d"], "citext": ["k%d", "K%d"]}[OPTIONS.key_type]


def main() -> tuple[bool, str]:
    random.seed(OPTIONS.seed)
    with create_fault_cluster() as cluster:
        cluster.memory, rows = "1g", {}
        busy, silent = cluster.start_cluster(source_count=2)
        cluster.execute_sql(1, f"CREATE TABLE hot (id {OPTIONS.key_type} PRIMARY KEY, amount bigint, origin bigint)")

        def send_transaction(truncates: bool = False) -> None:
            lines = ['{"op":"truncate","table":"hot"}'] if truncates else []
            rows.clear() if truncates else None
            for _ in range(5000):
                number, amount = random.randrange(random.choice((5, 2000, 2000, 300_000))), random.getrandbits(30)
                key = random.choice(KEY_FORMATS) % number
                if number not in rows:
                    rows[number] = (key, str(amount), str(amount))
                    lines.append(f'{{"op":"insert","table":"hot","row":{{"id":"{key}","amount":{amount},"origin":{amount}}}}}')
                elif amount % 2:
                    del rows[number]
                    lines.append(f'{{"op":"delete","table":"hot","key":{{"id":"{key}"}}}}')
                else:
                    rows[number] = (key, str(amount), rows[number][2])
                    lines.append(f'{{"op":"update","table":"hot","key":{{"id":"{key}"}},"row":{{"id":"{key}","amount":{amount}}}}}')
            busy.log.append(b"")
            begin = f'{{"op":"begin","sequence":{len(busy.log)},"commit_timestamp":{busy.advance_clock()}}}'
            busy.ingest.send("\n".join([begin, *lines, '{"op":"commit"}\n']).encode() + encode_heartbeat(busy.clock))

        def compare_rows(expected: dict, timestamp: int, *settings: str) -> None:
            for node_id in (1, 2, 3):
                prefix = (*settings, f"SET min_snapshot_timestamp = '{timestamp}'")
                wait_until(lambda: cluster.execute_sql(node_id, *prefix, "SELECT count(*) FROM hot"), f"{node_id=} answers", 90)
                actual = cluster.execute_sql(node_id, *prefix, "SELECT * FROM hot").rows
                require(sorted(actual) == sorted(expected.values()), f"{node_id=} {settings=} row_count={len(actual)} "
                        f"expected_count={len(expected)} difference={list(set(actual) ^ set(expected.values()))[:4]}")
                for number in [*range(5), *random.sample(range(2000), 10)]:
                    actual = cluster.execute_sql(node_id, *prefix, f"SELECT * FROM hot WHERE id = '{KEY_FORMATS[-1] % number}'").rows
                    require(actual == ([expected[number]] if number in expected else []), f"{node_id=} {settings=} {number=} {actual=}")

        for _ in range(10):
            send_transaction()
        stalled_rows, stalled_timestamp = dict(rows), busy.clock
        silent.ingest.send(encode_heartbeat(stalled_timestamp))
        for round_index in range(OPTIONS.rounds):
            for index in range(200):
                send_transaction(truncates=(round_index, index) == (3, 20))
            busy.wait_until_saved()
            node_ids = random.choice(([], [1], [2], [1, 2, 3]))
            cluster.kill_nodes(*node_ids)
            cluster.start_nodes(*node_ids)
            compare_rows(rows, busy.clock, f"SET snapshot_sources = '{busy.name}'")
            compare_rows(stalled_rows, stalled_timestamp)
            log_event(f"{round_index=} restarted {node_ids=} row_count={len(rows)}")
        silent.ingest.send(encode_heartbeat(busy.clock))
        compare_rows(rows, busy.clock)
        anomaly_count = cluster.get_source_column(1, busy.name, "anomaly_count")
        return anomaly_count == "0", f"{anomaly_count=} row_count={len(rows)}"


run_main("stalled_horizon_history", main)
