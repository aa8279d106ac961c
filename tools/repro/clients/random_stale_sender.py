#!/usr/bin/env python3
"""Sends random changes with an earlier table definition, so that batches are decoded in parts, and compares all rows with a model.

Each round adds columns under two running senders, and restarts nodes before it checks each of them.
"""

import argparse
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event
from pgwire import format_value

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=3)
OPTIONS = parser.parse_args()
TABLE_NAMES = ("first_table", "second_table")
COLUMN_NAMES = ("amount", "label", "note")


def generate_change(table: str, rows: dict[int, dict]) -> dict:
    row_id, new_id = random.randrange(3000), random.randrange(3000)
    values = {"amount": random.choice((None, random.getrandbits(30))), "label": random.choice(("a", "b", None)),
              "note": str(random.getrandbits(20)) * random.randrange(4)}
    values = {name: value for name, value in values.items() if random.random() < 0.7}
    if random.random() < 0.0001:
        rows.clear()
        return {"op": "truncate", "table": table}
    if row_id not in rows:
        rows[row_id] = values
        return {"op": "insert", "table": table, "row": {"id": row_id, **values}}
    previous = rows.pop(row_id)
    if random.random() < 0.3:
        return {"op": "delete", "table": table, "key": {"id": row_id}}
    new_id = row_id if new_id in rows else new_id
    rows[new_id] = previous | values
    return {"op": "update", "table": table, "key": {"id": row_id}, "row": values if new_id == row_id else {"id": new_id, **values}}


def main() -> tuple[bool, str]:
    random.seed(OPTIONS.seed)
    with create_fault_cluster() as cluster:
        cluster.memory, change_count = "1g", 0
        sources = cluster.start_cluster(source_count=2)
        for table, key_type in zip(TABLE_NAMES, ("int", "numeric")):
            cluster.execute_sql(1, f"CREATE TABLE {table} (id {key_type} PRIMARY KEY, amount int, label varchar(3), note text)")
        models: dict[tuple[str, str], dict] = {(source.name, table): {} for source in sources for table in TABLE_NAMES}
        for round_index in range(OPTIONS.rounds + 1):
            for table in TABLE_NAMES if round_index else ():
                cluster.execute_sql(1, f"ALTER TABLE {table} ALTER amount TYPE bigint, ALTER label TYPE text, "
                                    + ", ".join(f"ADD c{round_index}_{index} int DEFAULT {index}" for index in range(70)))
            for source in sources:
                log = b""
                for _ in range(40):
                    tables = random.choices(TABLE_NAMES, k=random.choice((1, 50, 500, 3000)))
                    change_count += len(tables)
                    source.log.append(b"")
                    log += encode_transaction(len(source.log), source.advance_clock(),
                                              [generate_change(table, models[source.name, table]) for table in tables])
                source.ingest.send(log)
            timestamp = get_micros()
            for source in sources:
                source.ingest.send(encode_heartbeat(timestamp))
                wait_until(lambda: source.ingest.watermark >= timestamp, f"source={source.name} saves {timestamp=}")
            node_ids = [1, 2, 3] if round_index == OPTIONS.rounds else [random.randint(1, 3)] if round_index == 2 else []
            cluster.kill_nodes(*node_ids)
            cluster.start_nodes(*node_ids)
            for node_id, table in ((node_id, table) for node_id in (1, 2, 3) for table in TABLE_NAMES):
                query = f"SELECT _source, id, amount, label, note, {f'c{round_index}_69' if round_index else 69} FROM {table}"
                wait_until(lambda: cluster.query_at(node_id, timestamp, query), f"{node_id=} answers")
                actual = cluster.query_at(node_id, timestamp, query).rows
                expected = {(source.name, str(row_id), *(format_value(row.get(name)) for name in COLUMN_NAMES), "69")
                            for source in sources for row_id, row in models[source.name, table].items()}
                require(set(actual) == expected and len(actual) == len(expected),
                        f"{round_index=} {node_id=} {table=} difference={list(set(actual) ^ expected)[:4]}")
            log_event(f"{round_index=} restarted {node_ids=}")
        anomaly_counts = {cluster.get_source_column(1, source.name, "anomaly_count") for source in sources}
        return anomaly_counts == {"0"}, f"{anomaly_counts=} {change_count=}"


run_main("random_stale_sender", main)
