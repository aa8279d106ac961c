#!/usr/bin/env python3
"""Compares queries on tables with a few buffered rows against twin tables whose buffers are columnar, while both change.

The keys have several spellings, and updates omit them. Column original has each key as it was inserted.
"""

import random
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import Record, encode_heartbeat, encode_transaction, get_micros, require, run_main
from fault_cluster import FaultCluster, create_fault_cluster, create_insert, log_event, start_thread
from pgwire import Connection, SqlError

KEY_FORMATS = {"citext": ["key{}", "KEY{}"], "numeric": ["{}", "{}.00"], "interval": ["{} mon", "{} mon 1 day -24 hours"],
               "jsonb": ["[{}]", "[{}.0]"], "float8[]": ["{{{},0}}", "{{{},-0}}"], "bpchar": ["{}", "{}  "]}
VALUES = {"bigint": ["-5", "0", "9223372036854775807", "-9223372036854775808"], "float8": ["-1.5", "-2", "NaN", "Infinity", "3"],
          "real": ["-1.5", "0.1", "NaN"], "numeric(10,2)": ["1.25", "-3", "0"], "numeric(12,4)": ["1.25", "-0.0001"],
          "numeric": ["1.5", "-7", "1e30", "NaN"], "text": ["", "a", "é", "b" * 9000], "boolean": ["t", "f"],
          "date": ["2020-01-01", "infinity", "1900-01-01"], "timestamptz": ["2020-01-01 00:00Z", "-infinity"],
          "uuid": ["0" * 32, "f" * 32], "interval": ["1 day", "-1 hour"], "bytea": ["\\x", "\\x00ff"], "integer[]": ["{}", "{1,NULL}"]}
COLUMNS = {f"column_{index}": column_type for index, column_type in enumerate(VALUES)}
QUERIES = ["SELECT * FROM {table} ORDER BY id, part", "SELECT id, part FROM {table} WHERE {column} {operator} '{value}' ORDER BY 1, 2",
           "SELECT {column}, count(*), sum(column_3), sum(column_4) FROM {table} GROUP BY 1 ORDER BY 1",
           "SELECT count(*), min(column_0), max(column_1) FROM {table} WHERE {column} IS NOT NULL",
           "SELECT {column} FROM {table} ORDER BY 1 DESC NULLS LAST LIMIT 2", "SELECT * FROM {table} WHERE id = '{key}' AND part = 1",
           "SELECT count(*) FROM {table} a JOIN {table} b USING ({column})"]
counts: Counter[str] = Counter()
violations: list[str] = []


def run_query(connection: Connection, sql: str) -> object:
    try:
        return connection.execute(sql).rows
    except SqlError as error:
        violations.append(f"{error} {sql}")
        return None


def compare_tables(cluster: FaultCluster, node_id: int, deadline: float) -> None:
    with cluster.open_connection(node_id) as connection:
        while time.monotonic() < deadline and not violations:
            index, column, query = random.randrange(len(KEY_FORMATS)), random.choice(list(COLUMNS)), random.choice(QUERIES)
            fields = {"column": column, "value": random.choice(VALUES[COLUMNS[column]]), "operator": random.choice(["<", "=", ">=", "<>"]),
                      "key": random.choice(list(KEY_FORMATS.values())[index]).format(random.randrange(6))}
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            compact, padded = (run_query(connection, query.format(table=f"{name}_{index}", **fields)) for name in ("compact", "padded"))
            keys = run_query(connection, f"SELECT id, original FROM compact_{index}")
            if compact != padded or any(key != original for key, original in keys or ()):
                violations.append(f"{query} {index=} {column=} {keys=} {compact=} {padded=}")
            connection.execute("ROLLBACK")
            counts["comparisons"] += 1


def generate_change(key_formats: list[str], keys: set[tuple[int, int]]) -> Record:
    number, part = random.randrange(6), random.randrange(3)
    key = {"id": random.choice(key_formats).format(number), "part": part}
    row: Record = {name: random.choice([None, *VALUES[column_type]]) for name, column_type in COLUMNS.items() if random.random() < 0.5}
    if (number, part) not in keys:
        keys.add((number, part))
        return {"op": "insert", "row": {**key, "original": key["id"], **row}}
    keys.remove((number, part))
    if random.random() < 0.2:
        return {"op": "delete", "key": key}
    if random.random() < 0.3:
        row["part"] = part = random.randrange(3)
        counts["expected_anomalies"] += 2 * ((number, part) in keys)  # One in each twin table.
    keys.add((number, part))
    return {"op": "update", "key": key, "row": row}


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        columns = ", ".join(f"{name} {column_type}" for name, column_type in COLUMNS.items())
        cluster.execute_sql(1, *(f"CREATE TABLE {name}_{index} (original {key_type}, id {key_type}, {columns}, part int, PRIMARY KEY (part, id))"
                                 for index, key_type in enumerate(KEY_FORMATS) for name in ("compact", "padded")), "CREATE SOURCE shard")
        ingest, keys = cluster.open_ingest("shard"), [set() for _ in KEY_FORMATS]
        ingest.send(encode_heartbeat(get_micros()))
        time.sleep(5)
        deadline = time.monotonic() + 50
        threads = [start_thread(compare_tables, cluster, node_id, deadline) for node_id in cluster.processes]
        while time.monotonic() < deadline and not violations:
            index = random.randrange(len(KEY_FORMATS))
            key_formats = list(KEY_FORMATS.values())[index]
            padding_key = {"id": key_formats[0].format(99), "part": 0}
            changes = [create_insert(f"padded_{index}", **padding_key), {"op": "delete", "table": f"padded_{index}", "key": padding_key}] * 65
            for _ in range(random.randint(1, 9)):
                change = generate_change(key_formats, keys[index])
                changes += [{**change, "table": f"{name}_{index}"} for name in ("compact", "padded")]
            counts["transactions"] += 1
            timestamp = get_micros()
            ingest.send(encode_transaction(counts["transactions"], timestamp, changes) + encode_heartbeat(timestamp))
            time.sleep(0.02)
        for thread in threads:
            thread.join()
        require(ingest.finish() == 0, f"the sender failed: {ingest.get_stderr()}")
        anomaly_count = int(cluster.get_source_column(1, "shard", "anomaly_count"))
        for violation in violations:
            log_event(violation)
        has_passed = not violations and anomaly_count == counts["expected_anomalies"] and counts["comparisons"] > 0
        return has_passed, f"{dict(counts)} {anomaly_count=} violation_count={len(violations)}"


run_main("compact_rows_and_omitted_keys", main)
