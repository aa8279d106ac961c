#!/usr/bin/env python3
"""Interleaves the statements of three nodes' transactions, which write, constrain and rebuild one writable table.

After each commit, the table must have exactly the committed rows and increments, and must satisfy its current constraints.
"""

import argparse
import itertools
import random
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import require, run_main
from fault_cluster import create_fault_cluster
from pgwire import Connection, SqlError

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=60)
OPTIONS = parser.parse_args()

COLUMNS = "token, code, total"
REBUILDS = (
    (f"CREATE TABLE w.rebuilt AS SELECT {COLUMNS} FROM w.ledger", "DROP TABLE w.ledger", "ALTER TABLE w.rebuilt RENAME TO ledger"),
    ("CREATE TABLE w.rebuilt (LIKE w.ledger INCLUDING ALL)", f"INSERT INTO w.rebuilt ({COLUMNS}) SELECT {COLUMNS} FROM w.ledger",
     "ALTER TABLE w.ledger RENAME TO former", "ALTER TABLE w.rebuilt RENAME TO ledger", "DROP TABLE w.former"),
    ("ALTER TABLE w.ledger RENAME TO former", f"CREATE TABLE w.ledger AS SELECT {COLUMNS} FROM w.former", "DROP TABLE w.former"),
    (f"CREATE TEMP TABLE saved ON COMMIT DROP AS SELECT {COLUMNS} FROM w.ledger", "DROP TABLE w.ledger", "CREATE TABLE w.ledger AS TABLE saved"),
    ("ALTER TABLE w.ledger ADD copied bigint", "UPDATE w.ledger SET copied = total WHERE total IS NOT NULL", "ALTER TABLE w.ledger DROP total", "ALTER TABLE w.ledger RENAME copied TO total"),
    ("ALTER TABLE w.ledger RENAME total TO former", "ALTER TABLE w.ledger ADD total bigint DEFAULT 0", "UPDATE w.ledger SET total = former WHERE former <> 0", "ALTER TABLE w.ledger DROP former"),
    ("CREATE UNIQUE INDEX IF NOT EXISTS unique_code ON w.ledger (code)",), ("DROP INDEX IF EXISTS w.unique_code",),
    ("ALTER TABLE w.ledger ALTER code SET NOT NULL",), ("ALTER TABLE w.ledger ALTER code DROP NOT NULL",), ("ALTER TABLE w.ledger ALTER code TYPE bigint",))
# READ COMMITTED allows these to miss a concurrent row, as in PostgreSQL.
SNAPSHOT_REBUILDS = tuple((f"CREATE TEMP TABLE saved ON COMMIT DROP AS SELECT {COLUMNS} FROM w.ledger", removal, f"INSERT INTO w.ledger ({COLUMNS}) TABLE saved")
                          for removal in ("TRUNCATE w.ledger", "DELETE FROM w.ledger"))


def main() -> tuple[bool, str]:
    generator, counts, tokens, totals, trace = random.Random(OPTIONS.seed), Counter(), itertools.count(), {}, []
    with create_fault_cluster() as cluster:
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        cluster.execute_sql(1, "CREATE SCHEMA w AUTHORIZATION livemirror", "CREATE TABLE w.ledger (token integer, code integer, total bigint)")
        readers = [cluster.open_connection(node_id) for node_id in (1, 2, 3)]

        def check_table() -> None:
            reader = generator.choice(readers)
            rows = reader.execute(f"SELECT {COLUMNS} FROM w.ledger").rows
            codes = [row[1] for row in rows if row[1] is not None]
            is_unique, is_required = reader.execute("SELECT to_regclass('w.unique_code') IS NOT NULL, attnotnull FROM pg_attribute WHERE attrelid = 'w.ledger'::regclass AND attname = 'code'").rows[0]
            is_valid = (Counter((row[0], row[2]) for row in rows) == Counter((str(token), str(total)) for token, total in totals.items())
                        and (is_unique == "f" or len(codes) == len(set(codes))) and (is_required == "f" or len(codes) == len(rows)))
            if not is_valid:
                print("\n".join(trace[-45:]))
            require(is_valid, f"{rows=} expected={totals} {is_unique=} {is_required=}")

        def run_transaction(node_id: int, connection: Connection) -> Iterator[None]:
            def execute_statement(sql: str) -> list[tuple]:
                trace.append(f"{node_id}: {sql}")
                return connection.execute(sql).rows
            level, effects = generator.choice(("READ COMMITTED", "REPEATABLE READ")), []
            execute_statement(f"BEGIN ISOLATION LEVEL {level}")
            for _ in range(generator.choice((1, 1, 2, 3))):
                choice, effect_count, has_savepoint = generator.random(), len(effects), generator.random() < 0.15
                if has_savepoint:
                    execute_statement("SAVEPOINT undo")
                if choice < 0.35 and len(totals) < 5:
                    token = next(tokens)
                    execute_statement(f"INSERT INTO w.ledger ({COLUMNS}) VALUES ({token}, {generator.choice(('NULL', *range(7)))}, {token % 2})")
                    effects.append(("insert", token))
                elif choice < 0.65 and totals:
                    token, action = generator.choice(list(totals)), generator.choice(("increment", "delete"))
                    if execute_statement(f"SELECT 1 FROM w.ledger WHERE token = {token}"):
                        execute_statement(("DELETE FROM w.ledger" if action == "delete" else "UPDATE w.ledger SET total = total + 1") + f" WHERE token = {token}")
                        effects.append((action, token))
                else:
                    for sql in generator.choice(REBUILDS + SNAPSHOT_REBUILDS * (level == "REPEATABLE READ")):
                        execute_statement(sql)
                        yield
                yield
                if has_savepoint:
                    execute_statement("ROLLBACK TO undo")
                    del effects[effect_count:]
            execute_statement("COMMIT")
            counts["commits"] += 1
            for action, token in effects:
                if action == "insert":
                    totals[token] = token % 2
                else:
                    require(token in totals, f"a commit has changed {token=}, which another had deleted: {trace[-30:]}")
                    totals[token] += 1
                    if action == "delete":
                        del totals[token]
            check_table()

        connections, transactions = {node_id: cluster.open_connection(node_id) for node_id in (1, 2, 3)}, {}
        deadline = time.monotonic() + OPTIONS.seconds
        while time.monotonic() < deadline:
            node_id = generator.randint(1, 3)
            try:
                next(transactions.setdefault(node_id, run_transaction(node_id, connections[node_id])))
            except StopIteration:
                del transactions[node_id]
            except SqlError as error:
                require(not error.sqlstate.startswith(("XX", "08")), str(error))
                counts[error.sqlstate] += 1
                trace.append(f"{node_id}: {error}")
                connections[node_id].execute("ROLLBACK")
                del transactions[node_id]
        return counts["commits"] > 0, str(dict(counts))


run_main("interleaved_table_rebuilds", main)
