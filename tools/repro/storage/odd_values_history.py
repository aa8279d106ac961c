#!/usr/bin/env python3
"""Bursts of partial updates with odd and long values equal a model, across kills and added columns.

--upgrade starts on LIVEMIRROR_0_6_0, and restarts each node with this build. Usage: [--upgrade] [SEED]
"""

import hashlib
import json
import os
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import LAUNCHER, Record, encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event

SEED = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 1)
ALPHABETS = ("a", "ab", "0123456789", "e" * 200 + "xyzQ", "the quick brown fox, ", "é€😀\u07ff\ufffd\U0010ffff",
             "".join(map(chr, range(1, 256))))
Row = dict[str, str | None]


def create_text(max_length: int) -> str:
    length = random.choice((0, 1, 7, 8, 255, 256, 511, 513, max_length, random.randrange(max_length)))
    return "".join(random.choices(random.choice(ALPHABETS), k=min(length, max_length)))


COLUMNS = {
    "status text": lambda: random.choice(("", "new", "sent", "ü")),
    "title text": lambda: create_text(60),
    "body text": lambda: create_text(70_000 if random.random() < 0.003 else 2500),
    "narrow bigint": lambda: str(random.randrange(1 << random.choice((1, 7, 33, 57)))),
    "wide bigint": lambda: str(random.choice((-1 << 63, (1 << 63) - 1, 0, random.getrandbits(62)))),
    "amount numeric": lambda: random.choice(("NaN", "0.10", str(random.getrandbits(random.choice((5, 63, 200)))))),
    "tags integer[]": lambda: random.choice(("{}", "{NULL}", "{{1,2},{3,4}}", f"{{{random.randrange(99)}}}")),
    "document json": lambda: json.dumps({"text": create_text(40), "list": [None, 1.5]}),
    "address inet": lambda: random.choice(("::1", "10.0.0.0/8", f"10.1.2.{random.randrange(256)}")),
    "price money": lambda: random.choice(("$0.00", "-$1.50", "$1,234,567.89")),
}


def create_values(names: list[str]) -> Row:
    creators = {definition.split()[0]: creator for definition, creator in COLUMNS.items()}
    return {name: None if random.random() < 0.15 else creators.get(name, creators["title"])() for name in names}


def create_change(rows: dict[int, Row], names: list[str]) -> Record:
    key = random.randrange(random.choice((5, 6000)))
    if key not in rows:
        rows[key] = create_values(names)
        return {"op": "insert", "table": "sample", "row": {"id": key, **rows[key]}}
    if random.random() < 0.1:
        del rows[key]
        return {"op": "delete", "table": "sample", "key": {"id": key}}
    values = create_values(random.sample(names, random.choice((1, 2, len(names) - 1))))
    rows[key].update(values)
    return {"op": "update", "table": "sample", "key": {"id": key}, "row": values}


def main() -> tuple[bool, str]:
    random.seed(SEED)
    with create_fault_cluster(SEED) as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 3"]
        cluster.launcher = os.environ["LIVEMIRROR_0_6_0"] if "--upgrade" in sys.argv else LAUNCHER
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        cluster.launcher = LAUNCHER
        cluster.execute_sql(1, f"CREATE TABLE sample (id integer PRIMARY KEY, {', '.join(COLUMNS)})", "CREATE SOURCE shard")
        names, rows, sequence, timestamp = [definition.split()[0] for definition in COLUMNS], {}, 0, get_micros()
        ingest = cluster.open_ingest("shard")
        for round_index in range(7):
            log = []
            for _ in range(60):
                sequence, timestamp = sequence + 1, timestamp + 100_000
                log.append(encode_transaction(sequence, timestamp,
                                              [create_change(rows, names) for _ in range(random.choice((1, 30, 500)))]))
            ingest.send(b"".join(log) + encode_heartbeat(timestamp))
            cluster.kill_nodes(round_index % 3 + 1)
            cluster.start_nodes(round_index % 3 + 1)
            wait_until(lambda: ingest.saved_sequence == sequence or ingest.process.poll() is not None, f"{sequence=} is saved", 120)
            require(ingest.process.poll() is None, f"the sender has exited: {ingest.get_stderr()}")
            cluster.wait_until_ready(1, 2, 3)
            expected = {(str(key), *(None if row[name] is None else hashlib.md5(row[name].encode()).hexdigest() for name in names))
                        for key, row in rows.items()}
            query = f"SELECT id, {', '.join(f'''CASE WHEN {name} IS NOT NULL THEN md5(concat({name})) END''' for name in names)} FROM sample"
            for node_id in (1, 2, 3):
                actual = cluster.query_at(node_id, timestamp, query).rows
                require(len(actual) == len(expected) and set(actual) == expected,
                        f"{round_index=} {node_id=} differs in {sorted(set(actual) ^ expected, key=str)[:2]}")
            log_event(f"{round_index=} row_count={len(rows)}")
            if round_index % 2:
                names.append(f"added_{round_index}")
                default = "d" * random.choice((3, 600))
                cluster.execute_sql(1, f"ALTER TABLE sample ADD {names[-1]} text DEFAULT '{default}'")
                for row in rows.values():
                    row[names[-1]] = default
        return True, f"seed={SEED} transaction_count={sequence} row_count={len(rows)}"


run_main("odd_values_history", main)
