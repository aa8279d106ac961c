#!/usr/bin/env python3
"""Checks concurrent transfers and inserts in writable tables, from all nodes, while nodes are paused and killed."""

import itertools
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main, start_cluster
from pgwire import Connection, SqlError

committed_tags: set[str] = set()
refused_tags: set[str] = set()
stop_event = threading.Event()


def check_tables(connection: Connection) -> None:
    expected_tags = committed_tags.copy()
    tags = [row[0] for row in connection.execute("SELECT tag FROM w.transfer UNION ALL TABLE w.event").rows]
    require(expected_tags <= set(tags), f"missing_tags={expected_tags - set(tags)}")
    require(len(tags) == len(set(tags)) and not refused_tags & set(tags), "a transaction is repeated, or visible after 40001")
    rows = connection.execute("SELECT id FROM w.account WHERE balance <> "
                              "(SELECT count(*) FROM w.transfer WHERE to_id = id) - (SELECT count(*) FROM w.transfer WHERE from_id = id)").rows
    require(not rows, f"the balances of accounts {rows} differ from their transfers")


def run_writer(writer_index: int, ports: list[int]) -> None:
    generator = random.Random(writer_index)
    for sequence in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        tag = f"{writer_index}-{sequence}"
        from_id, to_id = generator.sample(range(50), 2)
        try:
            with Connection(generator.choice(ports)) as connection:
                check_tables(connection)
                connection.execute(f"INSERT INTO w.event VALUES ('{tag}')" if writer_index % 2 else
                                   f"UPDATE w.account SET balance = balance - 1 WHERE id = {from_id};"
                                   f"UPDATE w.account SET balance = balance + 1 WHERE id = {to_id};"
                                   f"INSERT INTO w.transfer VALUES ('{tag}', {from_id}, {to_id})")
                committed_tags.add(tag)
        except (OSError, SqlError) as error:
            if isinstance(error, SqlError) and error.sqlstate == "40001":
                refused_tags.add(tag)
            time.sleep(0.1)


def main() -> tuple[bool, str]:
    with start_cluster() as cluster, ThreadPoolExecutor(6) as executor:
        cluster.execute("CREATE SCHEMA w AUTHORIZATION livemirror", "CREATE TABLE w.account AS SELECT generate_series(0, 49) AS id, 0 AS balance",
                        "CREATE TABLE w.transfer (tag text, from_id int, to_id int)", "CREATE TABLE w.event (tag text)")
        writers = [executor.submit(run_writer, index, [node["sql_port"] for node in cluster.nodes]) for index in range(6)]
        try:
            for round_index, killed_indexes in enumerate(([0], [1], [2], [0, 1, 2])):
                paused_pid = cluster.nodes[(round_index + 1) % 3]["pid"]
                time.sleep(3)
                cluster.send_signal(paused_pid, signal.SIGSTOP)
                time.sleep(6)
                cluster.send_signal(paused_pid, signal.SIGCONT)
                time.sleep(1)
                cluster.kill_nodes([cluster.nodes[index]["pid"] for index in killed_indexes])
                cluster.start()
            time.sleep(5)
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
        with cluster.connect() as connection:
            check_tables(connection)
    return len(committed_tags) >= 100, f"committed={len(committed_tags)} refused={len(refused_tags)}"


run_main("writable_table_history", main)
