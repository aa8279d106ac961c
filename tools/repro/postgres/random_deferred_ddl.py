#!/usr/bin/env python3
"""Runs random migrations and partition changes while the WAL sender is paused, and compares each table after it resumes."""

import argparse
import os
import random
import signal
import time

from case_runner import create_postgres_context, run_main
from postgres_source import CaseFailure

TABLE_COUNT = 12
STEP_COUNT = 8
STEP_SECONDS = 0.6


class Table:
    """Generates valid statements for one table. Partition n has the ids from 10 n to 10 n + 9."""

    def __init__(self, name: str, generator: random.Random) -> None:
        self.name, self.generator = name, generator
        self.strategy = generator.choice(("", "RANGE", "LIST"))
        self.has_default = generator.random() < 0.5
        self.columns = ["a", "b"]
        self.partitions: dict[int, str] = {}
        self.history: list[str] = []

    def format_bound(self, index: int) -> str:
        ids = range(index * 10, index * 10 + 10)
        return f"FOR VALUES FROM ({ids.start}) TO ({ids.stop})" if self.strategy == "RANGE" else f"FOR VALUES IN {tuple(ids)}"

    def format_setup(self) -> str:
        sql = f"CREATE TABLE {self.name} (id int PRIMARY KEY, a int, b int)"
        if self.strategy:
            self.partitions = {index: f"{self.name}_p{index}" for index in range(3)}
            sql += f" PARTITION BY {self.strategy} (id)" + "".join(
                f"; CREATE TABLE {name} PARTITION OF {self.name} {self.format_bound(index)}" for index, name in self.partitions.items())
            sql += f"; CREATE TABLE {self.name}_default PARTITION OF {self.name} DEFAULT" * self.has_default
        return f"{sql}; {self.format_insert()}"

    def format_insert(self) -> str:
        indexes = list(self.partitions) if self.strategy and not self.has_default else range(4)
        rows = [(index * 10 + self.generator.randrange(10), *(self.generator.randrange(1000) for _ in self.columns)) for index in indexes]
        return (f"INSERT INTO {self.name} (id, {', '.join(self.columns)}) VALUES {', '.join(map(str, rows))} "
                f"ON CONFLICT (id) DO UPDATE SET {self.columns[0]} = excluded.{self.columns[0]}")

    def generate_statement(self) -> str:
        generator, alter = self.generator, f"ALTER TABLE {self.name}"
        column, new_name, index = generator.choice(self.columns), generator.choice("abcde"), generator.randrange(4)
        action = generator.choice(("insert", "insert", "update", "add", "drop", "rename", "truncate") + ("partition",) * 4 * bool(self.strategy))
        if action == "update":
            return f"UPDATE {self.name} SET {column} = {generator.choice(self.columns)}"
        if action == "add" and new_name not in self.columns:
            self.columns.append(new_name)
            return f"{alter} ADD {new_name} int DEFAULT {generator.choice(('NULL', generator.randrange(1000)))}"
        if action == "drop" and len(self.columns) > 1:
            self.columns.remove(column)
            return f"{alter} DROP {column}"
        if action == "rename" and new_name not in self.columns:
            self.columns[self.columns.index(column)] = new_name
            return f"{alter} RENAME {column} TO {new_name}"
        if action == "truncate" and index in self.partitions:
            return f"TRUNCATE {self.partitions[index]}"
        if action == "partition" and index not in self.partitions:
            name = self.partitions[index] = f"{self.name}_{generator.getrandbits(32)}"
            return (f"DELETE FROM {self.name} WHERE id / 10 = {index}; CREATE TABLE {name} (LIKE {self.name} INCLUDING INDEXES); "
                    + f"INSERT INTO {name} (id) VALUES ({index * 10}); " * generator.randrange(2)
                    + f"{alter} ATTACH PARTITION {name} {self.format_bound(index)}")
        if action == "partition" and len(self.partitions) > 1:
            return generator.choice(("DROP TABLE ", f"{alter} DETACH PARTITION ")) + self.partitions.pop(index)
        return self.format_insert()


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-count", type=int, default=8)
    parser.add_argument("--control", action="store_true", help="do not pause the WAL sender")
    parser.add_argument("--postgres-version", type=int, choices=(15, 18), default=18)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    tables = [Table(f"t{index}", generator) for index in range(TABLE_COUNT)]
    with create_postgres_context(arguments.postgres_version) as context:
        context.mirror_database(*(table.format_setup() for table in tables))
        for round_index in range(arguments.round_count):
            sender_pid = int(context.execute_sql("SELECT active_pid FROM pg_replication_slots WHERE NOT temporary")[0][0] or "")
            os.kill(sender_pid, signal.SIGCONT if arguments.control else signal.SIGSTOP)
            try:
                for step_index in range(STEP_COUNT):
                    for table in generator.sample(tables, TABLE_COUNT // 2):
                        statement = table.generate_statement()
                        table.history.append(f"{step_index}: {statement}")
                        context.execute_sql(statement)
                    time.sleep(STEP_SECONDS)
            finally:
                os.kill(sender_pid, signal.SIGCONT)
            for table in tables:
                try:
                    context.compare_rows(f"SELECT id, {', '.join(table.columns)} FROM {table.name}", timeout=30)
                except CaseFailure as failure:
                    return False, f"seed={arguments.seed} {round_index=} {table.strategy=} {table.has_default=} {table.history=}: {failure}"
                table.history.clear()
    return True, f"seed={arguments.seed}: {arguments.round_count * STEP_COUNT * TABLE_COUNT // 2} statements"


run_main("random_deferred_ddl", main)
