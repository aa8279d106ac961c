#!/usr/bin/env python3
"""Runs random migrations of columns of many types on two shards, and compares every table and a view of it afterwards.

The variable SEED selects the history. The control runs only DML.
"""

import os
import random
import time
from collections import Counter
from contextlib import nullcontext

from case_runner import CaseFailure, Context, run_cases
from cluster import require, shorten_text
from pgwire import Connection, SqlError, quote_literal

SEED = int(os.environ.get("SEED", 1))
TABLE_COUNT = int(os.environ.get("TABLE_COUNT", 30))
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 8))
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 2))
TYPE_FAMILIES = [
    (["smallint", "int", "bigint", "numeric", "numeric(8,2)", "numeric(12,2)", "numeric(12,4)", "numeric(30,2)", "numeric(8,0)",
      "numeric(8,-1)", "real", "float8", "money", "amount", "text"], ["0", "1", "17", "1.1", "-3.25", "12.50", "NaN"]),
    (["text", "varchar", "varchar(8)", "varchar(20)", "char(8)", "char(12)", "bpchar", "citext", "name", "label", "bytea",
      'text COLLATE "C"', "xml"], ["a", "A ", "", " b  ", "it's", "a\\\\b", "é\t\n", "NULL", "{x,y}"]),
    (["timestamp", "timestamptz", "timestamp(0)", "timestamp(3)", "timestamptz(3)", "date", "text"],
     ["2027-01-06 10:00:00.123456", "1969-12-31 23:59:59.5", "infinity", "0044-03-15 BC", "2026-07-01 00:00:00+02"]),
    (["time", "time(0)", "interval", "interval(0)", "interval day to second", "interval hour", "timetz", "text"],
     ["10:00:00.75", "24:00:00", "00:00", "1 mon -2 days 03:04:05.6"]),
    (["json", "jsonb", "text"], ['{"b": 1.10,  "a": [null]}', "null", '"x"', "[]", "1e2"]),
    (["inet", "cidr", "text"], ["10.0.0.1/32", "10.0.0.0/8", "::1", "::ffff:1.2.3.4"]),
    (["mood", "state", "text", "varchar(20)", "mood_domain"], ["ok", "bad", "good"]),
    (["int[]", "bigint[]", "numeric[]", "numeric(6,2)[]", "text[]", "varchar(9)[]", "char(4)[]", "real[]", "float8[]", "text"],
     ["{}", "{1,NULL,3}", "{{1,2},{3,4}}", "[0:1]={5,6}"]),
    (["bool", "int", "text"], ["0", "1"]),
    (["uuid", "text", "char(36)"], ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "00000000-0000-0000-0000-000000000000"]),
]
TYPE_SETUP = ("CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('bad', 'ok', 'good'); CREATE DOMAIN mood_domain mood;"
              "CREATE TYPE state AS ENUM ('good', 'ok', 'bad'); CREATE DOMAIN amount numeric(10,2) DEFAULT 7;"
              "CREATE DOMAIN label varchar(9) DEFAULT 'label'")
LARGE_TEXT = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 200) n)"


class Table:
    def __init__(self, name: str, generator: random.Random) -> None:
        self.name, self.generator = name, generator
        self.types, self.values = generator.choice(TYPE_FAMILIES + TYPE_FAMILIES[:3])
        self.is_partitioned = generator.random() < 0.3
        self.history = [f"CREATE TABLE {name} (id int PRIMARY KEY, body text, a {self.choose_type()}, b {self.choose_type()})"]
        if self.is_partitioned:
            self.history[0] += " PARTITION BY RANGE (id)"
            self.history += [f"CREATE TABLE {name}_{index} PARTITION OF {name} FOR VALUES FROM ({index}0) TO ({index + 1}0)"
                             for index in range(2)]

    def choose_type(self) -> str:
        return self.generator.choice(self.types)

    def choose_value(self) -> str:
        return quote_literal(self.generator.choice([*self.values, None]))

    def generate_dml(self) -> str:
        column, key = self.generator.choice("abc"), self.generator.randrange(30)
        return self.generator.choice([
            f"INSERT INTO {self.name} (id, body, {column}) VALUES ({key}, {LARGE_TEXT}, {self.choose_value()})",
            f"INSERT INTO {self.name} (id, {column}) VALUES ({key}, {self.choose_value()})",
            f"UPDATE {self.name} SET {column} = {self.choose_value()} WHERE id % 3 = {key % 3}",
            f"UPDATE {self.name} SET id = {key} WHERE id = (SELECT min(id) FROM {self.name})",
            f"DELETE FROM {self.name} WHERE id = {key}"])

    def generate_migration(self) -> list[str]:
        column, other = self.generator.sample("abc", 2)
        alter, type_name, index = f"ALTER TABLE {self.name}", self.choose_type(), self.generator.randrange(3)
        bound = f"FOR VALUES FROM ({index}0) TO ({index + 1}0)"
        migrations = [
            [f"{alter} ADD {column} {type_name}"], [f"{alter} ADD {column} {type_name} DEFAULT {self.choose_value()}"],
            [f"{alter} DROP {column}", f"{alter} ADD {column} {type_name} DEFAULT {self.choose_value()}"],
            [f"{alter} DROP {column}"], [f"{alter} RENAME {column} TO {other}"],
            [f"{alter} ALTER {column} TYPE {type_name}"], [f"{alter} ALTER {column} TYPE {type_name}"],
            [f"{alter} ALTER {column} DROP DEFAULT, ALTER {column} TYPE {type_name} USING {column}::text::{type_name}"],
            [f"{alter} ALTER {column} SET DEFAULT {self.choose_value()}"],
            [f"{alter} REPLICA IDENTITY {self.generator.choice(('FULL', 'DEFAULT'))}"], [f"VACUUM FULL {self.name}"],
            [f"{alter} ADD {column}_new {type_name}", f"UPDATE {self.name} SET {column}_new = {column}::text::{type_name}",
             f"{alter} DROP {column}", f"{alter} RENAME {column}_new TO {column}"]]
        if self.is_partitioned:
            migrations += [[f"DROP TABLE {self.name}_{index}"], [f"TRUNCATE {self.name}_{index}"],
                           [f"CREATE TABLE {self.name}_{index} PARTITION OF {self.name} {bound}"]]
        return self.generator.choice(migrations)


def run_steps(connection: Connection, steps: list[str], is_atomic: bool, delay: float = 0) -> list[str]:
    """Return the steps that the source accepted."""
    accepted = []
    for step in ["BEGIN", *steps, "COMMIT"] if is_atomic else steps:
        has_savepoint = is_atomic and step not in ("BEGIN", "COMMIT")
        try:
            connection.execute(f"SAVEPOINT step; {step}; RELEASE step" if has_savepoint else step)
            accepted.append(step.replace(LARGE_TEXT, "LARGE_TEXT"))
            time.sleep(0 if is_atomic else delay)
        except SqlError:
            if has_savepoint:
                connection.execute("ROLLBACK TO step")
    return accepted


def compare_table(context: Context, table: Table) -> None:
    columns = context.execute_sql(f"SELECT attname FROM pg_attribute WHERE attrelid = '{table.name}'::regclass "
                                  "AND attnum > 2 AND NOT attisdropped")
    names = [name for name, in columns]
    context.compare_rows(f"SELECT {', '.join(['id', 'md5(body)', *names])} FROM {table.name}", timeout=20)
    actual_names = context.cluster.execute(f"SELECT * FROM {table.name} WHERE false").columns
    require(Counter(actual_names) == Counter(["id", "body", *names]), f"columns={actual_names} expected={names}")
    for name in names:
        for expression in (f"{name}::text", f"to_jsonb({name})", *(f"{name} >= {quote_literal(v)}" for v in table.values[:2])):
            sql = f"SELECT id, {expression} FROM {table.name}"
            try:
                context.execute_sql(sql)
                context.cluster.execute(sql)
            except SqlError:
                continue
            context.compare_rows(sql)


def check_history(context: Context, is_control: bool) -> None:
    generator = random.Random(SEED)
    tables = [Table(f"t{index}", generator) for index in range(TABLE_COUNT)]
    publication = f"ALL TABLES WITH (publish_via_partition_root = {SEED % 2 == 0})"
    initial_dml = [table.generate_dml() for table in tables for _ in range(20)]
    for _ in range(SHARD_COUNT):
        database = context.mirror_database(TYPE_SETUP, *(step for table in tables for step in table.history),
                                           publication=publication)
        with database.open_connection() as connection:
            run_steps(connection, initial_dml, False)
    failed_names = []
    for round_index in range(ROUND_COUNT):
        is_stopped = round_index % 4 == 3
        with context.suspend_cluster() if is_stopped else nullcontext():
            plans = []
            for table in tables:
                steps = []
                for _ in range(generator.choice((1, 1, 2, 3))):
                    steps += ([] if is_control else table.generate_migration()) + [table.generate_dml()]
                plans.append((table, steps, generator.random() < 0.4, generator.choice((0, 0.05)) * (not is_stopped)))
            for database in generator.sample(context.databases, SHARD_COUNT):
                with database.open_connection() as connection:
                    for table, steps, is_atomic, delay in plans:
                        accepted = run_steps(connection, steps, is_atomic, delay)
                        if database is context.source:
                            table.history += [f"\n  /* {is_stopped=} {delay=} */", *accepted]
        for table in list(tables):
            try:
                compare_table(context, table)
            except (AssertionError, SqlError) as failure:
                print(f"{shorten_text(failure, 900)}\n  {'; '.join(table.history)}", flush=True)
                failed_names.append(table.name)
                tables.remove(table)
    require(not failed_names, f"seed={SEED} failed_tables={failed_names}")


run_cases("random_typed_migrations", check_history)
