#!/usr/bin/env python3
"""Release 0.3.0 stores each citext key under three spellings. After the upgrade, queries must fail until a change of each key has replaced all three.

The script reports the highest lag while the index is rebuilt, and compares the rows again after a restart from the checkpoint.
"""

import argparse
import os
import random
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import LAUNCHER, encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert, log_event, start_thread
from pgwire import SqlError

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--keys", type=int, default=400_000)
OPTIONS = parser.parse_args()
SPELLINGS = ("user{}@example.org", "USER{}@example.org", "User{}@example.org")
QUERY = "SELECT amount, count(*) FROM account GROUP BY 1 ORDER BY 1"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.launcher = "1g", os.environ["LIVEMIRROR_0_3_0"]
        source, = cluster.start_cluster()
        cluster.execute_sql(1, "CREATE TABLE account (id citext PRIMARY KEY, amount int)")
        source.ingest.kill()
        source.ingest = cluster.open_ingest(source.name)

        def send_changes(changes: list) -> None:
            for start in range(0, len(changes), 10_000):
                source.log.append(encode_transaction(len(source.log) + 1, source.advance_clock(), changes[start:start + 10_000]))
                source.ingest.send(source.log[-1] + encode_heartbeat(source.clock))
            source.wait_until_saved()

        def require_rows(expected: list) -> None:
            for node_id in (1, 2, 3):
                wait_until(lambda: cluster.query_at(node_id, source.clock, QUERY), f"{node_id=} answers")
                rows = cluster.query_at(node_id, source.clock, QUERY).rows
                require(rows == [tuple(map(str, row)) for row in expected], f"{node_id=} {rows=} {expected=}")

        for spelling in SPELLINGS:
            for start in range(0, OPTIONS.keys, 100_000):
                send_changes([create_insert("account", id=spelling.format(key), amount=1) for key in range(start, start + 100_000)])
        require_rows([(1, 3 * OPTIONS.keys)])
        source.start_stream(0)
        lags = [0]

        def measure_lag(connection) -> None:
            while source.is_streaming:
                lags.append(get_micros() - connection.execute("SELECT count(*) FROM item").get_snapshot())
                time.sleep(0.05)

        cluster.launcher = LAUNCHER
        for node_id in (1, 2, 3):
            if node_id == 3:
                start_thread(measure_lag, cluster.open_connection(1))
            cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.start_nodes(node_id)
            cluster.wait_until_ready(1, 2, 3)
        time.sleep(10)
        source.stop_stream()
        log_event(f"max_lag={max(lags) // 1000}ms")

        def require_refusal() -> None:
            for node_id in (1, 2, 3):
                def is_refused() -> bool:
                    try:
                        answers.append(cluster.query_at(node_id, source.clock, QUERY).rows)
                        return True
                    except SqlError as error:
                        return "duplicate primary keys" in str(error)

                wait_until(is_refused, f"{node_id=} refuses the table")

        answers = []
        keys = random.sample(range(OPTIONS.keys), OPTIONS.keys)
        changes = []
        for index, key in enumerate(keys):
            name = random.choice(SPELLINGS).format(key)
            changes.append([{"op": "delete", "table": "account", "key": {"id": name}}, create_insert("account", id=name, amount=2),
                            {"op": "update", "table": "account", "key": {"id": name}, "row": {"amount": 3}}][index % 3])
        expected = [(2, len(keys[1::3])), (3, len(keys[2::3]))]
        require_refusal()
        for part, require_result in ((changes[:-1], require_refusal), (changes[-1:], lambda: require_rows(expected))):
            send_changes(part)
            require_result()
            time.sleep(11 if len(part) > 1 else 0)
            cluster.kill_nodes(1, 2, 3)
            cluster.start_nodes(1, 2, 3)
            require_result()
        if answers:
            return False, f"a table with duplicate keys returned {answers[0]}"
        cluster.execute_sql(1, "ALTER TABLE account ALTER id TYPE text")
        require_rows(expected)
        return True, f"row_count={3 * OPTIONS.keys} max_lag={max(lags) // 1000}ms"


run_main("upgrade_rebuilds_key_index", main)
