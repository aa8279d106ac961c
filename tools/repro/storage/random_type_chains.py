#!/usr/bin/env python3
"""Widens indexed columns repeatedly between changes, rewrites and restarts, and compares lookups and cached aggregates with PostgreSQL.

Open transactions and named snapshots must keep the results that PostgreSQL gave under the earlier types.
"""

import argparse
import random
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, shorten_text
from fault_cluster import create_fault_cluster, log_event, poll_until, start_thread
from pgwire import Connection, Row, SqlError, quote_literal
from postgres_source import Server

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=14)
OPTIONS = parser.parse_args()

NUMBERS = ("0", "1", "-1", "7", "32767", "-32768", "1.5", "1.50", "1.255", "-0.004", "99.99", "2147483647", "9223372036854775807", "123456789012345678901.123456", "NaN")
FLOATS = ("0", "-0", "0.1", "1.5", "16777217", "1e-40", "NaN", "Infinity", "0.30000000000000004")
TEXTS = ("a", "A", "b", "B", "Z", "_", "", "a ", "É", "é", "abcdefgh", "ABCDEFGH")
TIMES = ("2027-01-01 00:00:00", "2027-01-01 00:00:00.5", "2027-01-01 00:00:00.123456", "1999-12-31 23:59:59.999", "infinity")
CHAINS = (
    (("smallint", "integer", "bigint", "numeric(19,0)", "numeric(22,2)", "numeric(38,6)", "numeric"), NUMBERS),
    (("smallint", "numeric(5,0)", "numeric(9,2)", "numeric(18,3)", "numeric(19,3)", "numeric"), NUMBERS),
    (("numeric(4,2)", "numeric(18,2)", "numeric(19,2)", "numeric(60,6)", "numeric"), NUMBERS),
    (("numeric(3,-2)", "numeric(7,-1)", "numeric(12,0)", "numeric"), NUMBERS),
    (("real", "double precision"), FLOATS),
    (("varchar(2)", "varchar(8)", "text", "citext", "text", "citext", "varchar"), TEXTS),
    (("citext", "text", "citext"), TEXTS),
    (("timestamp(0)", "timestamp(3)", "timestamp"), TIMES),
    (("timestamptz(0)", "timestamptz(1)", "timestamptz"), TIMES),
    (("time(0)", "time(3)", "time"), ("00:00:00", "23:59:59.9996", "12:00:00.25")),
    (("interval(0)", "interval(2)", "interval"), ("1 day", "24 hours", "0.555 seconds")),
    (("smallint[]", "integer[]", "bigint[]"), ("{1,2}", "{}", "{NULL,70000}", "{-1}")),
    (("varchar(2)[]", "text[]", "citext[]"), ("{a,B}", "{A,b}", "{}")))


def list_queries(column: str, type_name: str, values: tuple[str, ...]) -> list[str]:
    is_number = type_name.startswith(("smallint", "integer", "bigint", "numeric")) and "[" not in type_name
    cast = "::numeric" if is_number else "::" + type_name.partition("(")[0] + "[]" * (")[" in type_name)
    return [f"SELECT id, {column} FROM item", f"SELECT count(*), min(id) FROM item GROUP BY {column}", f"SELECT count(DISTINCT {column}) FROM item",
            f"SELECT count(*) FROM item WHERE {column} = (SELECT max({column}) FROM item)", f"SELECT id FROM item ORDER BY {column} DESC NULLS LAST, id LIMIT 5",
            f"SELECT count(*) FROM item a JOIN item b USING ({column}) WHERE a.id < 9", *[f"SELECT sum({column}), count({column}) FROM item"] * is_number,
            *(f"SELECT count(*), sum(id) FROM item WHERE {column} {operator} '{value}'{cast if is_number else ''}" for value in values[::2] if "[" not in type_name or value == "{}"
              for operator in ("=", ">") if is_number or len(value) < 3 or values is not TEXTS)]


def main() -> tuple[bool, str]:
    generator, counts = random.Random(OPTIONS.seed), Counter()
    with create_fault_cluster() as cluster:
        server = Server(cluster.directory / "postgres", 18)
        server.initialize_directory()
        server.start_server()
        cluster.exit_stack.callback(server.stop_server)
        oracle = Connection(server.port, "", 60, "postgres")
        oracle.execute("CREATE EXTENSION citext; CREATE TABLE item (id integer PRIMARY KEY)")
        cluster.extra_config = ["checkpoint_interval_seconds = 2"]
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        cluster.execute_sql(1, "CREATE TABLE item (id integer PRIMARY KEY)", "CREATE SOURCE shard")
        ingest, outbox, sequence = cluster.open_ingest("shard"), [], 0

        def send_changes() -> None:
            nonlocal sequence
            while not cluster.is_stopped:
                if outbox:
                    sequence += 1
                    ingest.send(encode_transaction(sequence, get_micros(), outbox[0]))
                    outbox.pop(0)
                ingest.send(encode_heartbeat(get_micros()))
                time.sleep(0.01)
        start_thread(send_changes)

        def compare_results(connection: Connection, results: dict[str, Counter[Row]], context: str) -> None:
            for sql, expected in results.items():
                counts["compared"] += 1
                try:
                    actual = Counter(connection.execute(sql).rows)
                except SqlError as error:
                    actual = Counter([(str(error),)])
                if actual != expected:
                    counts["mismatches"] += 1
                    if counts["mismatches"] < 40:
                        log_event(f"MISMATCH {context} {sql}: missing={list(expected - actual)[:3]} unexpected={shorten_text(list(actual - expected)[:3])}")

        def list_valid_values(type_name: str, values: tuple[str, ...]) -> list[str]:
            return [value for value in values if oracle.execute("SELECT pg_input_is_valid($1, $2)", (value, type_name)).rows == [("t",)]]

        columns: dict[str, tuple[list[str], tuple[str, ...]]] = {}
        held: list[tuple[Connection, dict[str, Counter[Row]]]] = []
        named: dict[str, dict[str, Counter[Row]]] = {}
        for round_index in range(OPTIONS.rounds):
            statements = []
            for column, (types, _) in list(columns.items()):
                if len(types) > 1 and generator.random() < 0.5:
                    del types[:generator.choice((1, 1, 1, min(2, len(types) - 1)))]
                    statements.append(f"ALTER TABLE item ALTER {column} TYPE {types[0]}")
                elif len(types) == 1 and generator.random() < 0.3:
                    del columns[column]
                    statements.append(f"ALTER TABLE item DROP {column}")
            while len(columns) < 10:
                counts["columns"] += 1
                (types, values), column = generator.choice(CHAINS), f"c{counts['columns']}"
                columns[column] = list(types), values
                default = generator.choice([None, *list_valid_values(types[0], values)])
                statements += [f"ALTER TABLE item ADD {column} {types[0]}" + (f" DEFAULT {quote_literal(default)}" if default is not None else ""),
                               *[f"CREATE INDEX ON item ({column})"] * (generator.random() < 0.6)]
            for statement in statements:
                try:
                    cluster.execute_sql(generator.randint(1, 3), statement)
                except SqlError as error:
                    log_event(f"{statement}: {error}")
                    column = statement.split()[4]
                    if " TYPE " not in statement and " ADD " not in statement:
                        continue
                    del columns[column]
                    statement = f"ALTER TABLE item DROP IF EXISTS {column}"
                    cluster.execute_sql(1, statement)
                oracle.execute(statement)
            log_event(f"{round_index=} { {column: types[0] for column, (types, _) in columns.items()} }")
            valid_values = {column: [None, *list_valid_values(types[0], values)] for column, (types, values) in columns.items()}
            changes, oracle_statements, ids = [], [], {int(row[0]) for row in oracle.execute("SELECT id FROM item").rows}
            for row_id in generator.sample(range(5000), generator.choice((20, 300, 3000))):
                # Rare values keep an index selective.
                row = {column: generator.choice(values if generator.random() < 0.05 else values[:2]) for column, values in valid_values.items() if generator.random() < 0.5} | {"id": row_id}
                if row_id not in ids:
                    changes.append({"op": "insert", "table": "item", "row": row})
                    oracle_statements.append(f"INSERT INTO item ({', '.join(row)}) VALUES ({', '.join(map(quote_literal, row.values()))})")
                elif generator.random() < 0.2:
                    changes.append({"op": "delete", "table": "item", "key": {"id": row_id}})
                    oracle_statements.append(f"DELETE FROM item WHERE id = {row_id}")
                else:
                    changes.append({"op": "update", "table": "item", "row": row})
                    oracle_statements.append(f"UPDATE item SET {', '.join(f'{column} = {quote_literal(value)}' for column, value in row.items())} WHERE id = {row_id}")
            oracle.execute(";".join(oracle_statements))
            outbox.append(changes)
            if not poll_until(lambda: not outbox and ingest.saved_sequence == round_index + 1, 40):
                return False, f"the sender has not saved {round_index=}: {ingest.get_stderr()}"
            minimum = f"SET min_snapshot_timestamp = '{get_micros()}'"
            results = {sql: Counter(oracle.execute(sql).rows) for column, (types, values) in columns.items() for sql in list_queries(column, types[0], values)}
            with cluster.open_connection(generator.randint(1, 3)) as connection:
                connection.execute(minimum)
                for _ in range(2):
                    compare_results(connection, results, "current")
            if generator.random() < 0.4:
                held.append((cluster.open_connection(1), results))
                held[-1][0].execute(f"{minimum}; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM item")
            if generator.random() < 0.25:
                cluster.execute_sql(1, f"CREATE SNAPSHOT round_{round_index}")
                named[f"round_{round_index}"] = results
            if generator.random() < 0.2:
                node_id = generator.choice((2, 3))
                log_event(f"restarting {node_id=}")
                cluster.kill_nodes(node_id)
                cluster.start_nodes(node_id)
                cluster.wait_until_ready(node_id)
            for connection, earlier_results in held:
                compare_results(connection, earlier_results, "transaction")
            if len(held) > 2:
                held.pop(0)[0].close()
        for name, results in named.items():
            with cluster.open_connection(2) as connection:
                connection.execute(f"SET snapshot_name = {name}")
                compare_results(connection, results, name)
        return not counts["mismatches"], str(dict(counts))


run_main("random_type_chains", main)
