#!/usr/bin/env python3
"""Compares all rows with a model after data files were unreadable during changes, DDL, restarts and backups.

The tables have citext, numeric and bigint keys, and most updates omit the key. --lagging adds a source that holds the snapshot back,
and also compares the rows at that snapshot. --s3 damages the reads of single nodes instead of the files. --control damages nothing.
"""

import argparse
import copy
import random
import shutil
import signal
import time
from pathlib import Path

from procedures import erase_cluster, run_backup, run_restore

from cluster import Ingest, encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, log_event
from pgwire import SqlError

KEY_TYPES = {"named": "citext", "priced": "numeric", "plain": "bigint", "small": "citext"}


class Workload:
    def __init__(self, cluster: FaultCluster, seed: int) -> None:
        self.cluster, self.random = cluster, random.Random(seed)
        self.rows: dict[str, dict[int, dict[str, str | None]]] = {table: {} for table in KEY_TYPES}
        self.columns = {table: {"amount": "integer", "body": "text"} for table in KEY_TYPES}
        self.log: list[bytes] = []
        self.timestamp = self.column_count = 0
        for table, key_type in KEY_TYPES.items():
            cluster.execute_sql(1, f"CREATE TABLE {table} (id {key_type} PRIMARY KEY, amount integer, body text)")
        cluster.execute_sql(1, "CREATE SOURCE shard")
        self.ingest = cluster.open_ingest("shard")
        self.lagging_ingest: Ingest | None = None
        self.earlier_rows, self.earlier_timestamp = copy.deepcopy(self.rows), 0

    def advance_lagging_source(self) -> None:
        if not self.lagging_ingest:
            self.cluster.execute_sql(1, "CREATE SOURCE lagging")
            self.lagging_ingest = self.cluster.open_ingest("lagging")
        self.earlier_rows, self.earlier_timestamp = copy.deepcopy(self.rows), self.timestamp
        self.lagging_ingest.send(encode_heartbeat(self.timestamp))

    def format_key(self, table: str, key: int) -> str:
        return self.random.choice({"citext": [f"key{key}", f"KEY{key}", f"Key{key}"], "bigint": [str(key)],
                                   "numeric": [str(key), f"{key}.0", f"{key}.00"]}[KEY_TYPES[table]])

    def generate_value(self, column_type: str) -> str | None:
        if self.random.random() < 0.1:
            return None
        number = self.random.randrange(-10**9, 10**9)
        return {"text": self.random.randbytes(self.random.randrange(20)).hex(), "numeric(14,2)": f"{number}.25",
                "integer[]": f"{{{number},1}}", "boolean": "tf"[number % 2]}.get(column_type, str(number))

    def generate_change(self, table: str, key: int) -> dict[str, object]:
        rows = self.rows[table]
        values = {name: self.generate_value(column_type) for name, column_type in self.columns[table].items()}
        if key not in rows:
            rows[key] = {"id": self.format_key(table, key), **values}
            if self.random.random() < 0.05:
                return {"op": "update", "table": table, "key": {"id": rows[key]["id"]}, "row": values}
            return {"op": "insert", "table": table, "row": dict(rows[key])}
        change: dict[str, object] = {"table": table, "key": {"id": self.format_key(table, key)}}
        choice = self.random.random()
        if choice < 0.2:
            del rows[key]
            return {"op": "delete", **change}
        values = {name: value for name, value in values.items() if self.random.random() < 0.6}
        if choice < 0.35:
            new_key = key + self.random.randrange(2)
            values["id"] = self.format_key(table, new_key)
            rows[new_key], key = rows.pop(key), new_key
        rows[key].update(values)
        return {"op": "update", **change, "row": values}

    def send_transaction(self, changes: list[dict[str, object]]) -> None:
        self.timestamp = get_micros()
        self.log.append(encode_transaction(len(self.log) + 1, self.timestamp, changes) + encode_heartbeat(self.timestamp))
        self.ingest.send(self.log[-1])

    def send_changes(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            tables = self.random.choices(list(KEY_TYPES), [30, 30, 30, 1], k=self.random.choice([1, 3, 60]))
            self.send_transaction([self.generate_change(table, self.random.randrange(
                8 if table == "small" else self.random.choice([8, 40_000]))) for table in tables])
            time.sleep(0.02)
        wait_until(lambda: self.ingest.saved_sequence >= len(self.log) or self.ingest.process.poll() is not None,
                   f"sequence={len(self.log)} is saved")
        require(self.ingest.process.poll() is None, f"the sender exited: {self.ingest.get_stderr()}")

    def alter_table(self) -> None:
        table = self.random.choice(list(KEY_TYPES))
        columns = self.columns[table]
        name = self.random.choice(list(columns))
        if columns[name] == "integer":
            columns[name] = self.random.choice(["bigint", "numeric"])
            action = f"ALTER COLUMN {name} TYPE {columns[name]}"
        elif len(columns) > 2 and self.random.random() < 0.5:
            del columns[name]
            action = f"DROP COLUMN {name}"
        else:
            self.column_count += 1
            name = f"added_{self.column_count}"
            columns[name] = self.random.choice(["text", "integer", "numeric(14,2)", "integer[]", "boolean"])
            default = self.generate_value(columns[name])
            action = f"ADD COLUMN {name} {columns[name]}" + ("" if default is None else f" DEFAULT '{default}'")
            for row in [*self.rows[table].values(), *self.earlier_rows[table].values()]:
                row[name] = default
        self.cluster.execute_sql(1, f"ALTER TABLE {table} {action}")

    def compare_table(self, node_id: int, table: str) -> bool:
        names = ["id", *self.columns[table]]
        snapshots = [("shard", self.timestamp, self.rows), ("shard,lagging", self.earlier_timestamp, self.earlier_rows)]
        for sources, timestamp, rows in snapshots[:2 if self.lagging_ingest else 1]:
            settings = f"SET snapshot_sources = '{sources}'", f"SET min_snapshot_timestamp = '{timestamp}'"
            actual = self.cluster.execute_sql(node_id, *settings, f"SELECT {', '.join(names)} FROM {table}").rows
            expected = {tuple(row[name] for name in names) for row in rows[table].values()}
            require(len(actual) == len(expected) and set(actual) == expected,
                    f"{table=} on {node_id=} with {sources=} has row_count={len(actual)}, expected {len(expected)}; "
                    f"missing={list(expected - set(actual))[:2]} unexpected={list(set(actual) - expected)[:2]}")
            counts = self.cluster.execute_sql(node_id, *settings, f"SELECT count(*) FROM {table}").rows
            require(counts == [(str(len(expected)),)], f"{table=} on {node_id=} has {counts=}, expected {len(expected)}")
        return True

    def compare_readable_tables(self) -> None:
        errors = {}
        for table in KEY_TYPES:
            try:
                self.compare_table(self.random.choice(list(self.cluster.processes)), table)
            except SqlError as error:
                errors[table] = error.sqlstate
        log_event(f"{errors=} change_object_count={len(self.cluster.list_objects('changes'))} {self.cluster.describe_sources(1)}")

    def compare_all_tables(self) -> None:
        for node_id in self.cluster.processes:
            for table in KEY_TYPES:
                wait_until(lambda: self.compare_table(node_id, table), f"{table=} is readable on {node_id=}")
        log_event("all tables match")


def damage_files(cluster: FaultCluster, generator: random.Random) -> dict[Path, bytes]:
    paths = cluster.list_objects("flush", "rewrite", "pack")
    contents = {path: path.read_bytes() for path in generator.sample(paths, min(len(paths), generator.randint(2, 4)))}
    for path, content in contents.items():
        kind = generator.choice(["missing", "zeroed", "blocks", "blocks"])
        if kind == "missing":
            path.unlink()
        else:
            start, end = (0, len(content)) if kind == "zeroed" else (len(content) // 2, len(content) * 3 // 4)
            path.write_bytes(content[:start] + bytes(end - start) + content[end:])
        log_event(f"damaged {path.name}: {kind=} byte_count={len(content)}")
    return contents


def run_history(cluster: FaultCluster, options: argparse.Namespace) -> str:
    generator, node_ids = random.Random(options.seed), list(range(1, options.nodes + 1))
    cluster.start_nodes(*node_ids)
    cluster.wait_until_ready(*node_ids)
    workload = Workload(cluster, options.seed)
    for table in ("named", "priced", "plain"):
        workload.send_transaction([workload.generate_change(table, key) for key in range(40_000)])
    for _ in range(options.rounds):
        if options.lagging:
            workload.advance_lagging_source()
        workload.send_changes(7)
        cluster.kill_nodes(*node_ids)
        contents = {} if options.control or options.s3 else damage_files(cluster, generator)
        for node_id, proxy in cluster.s3_proxies.items():
            shutil.rmtree(cluster.directory / f"node-{node_id}" / "object-cache")
            proxy.fault = None if options.control else "corrupt-data-files"
        cluster.start_nodes(*node_ids)
        workload.send_changes(20)
        cluster.wait_for_sql(*node_ids)
        for action in generator.choices(["restart", "restart", "stop", "backup", "repair", "truncate", "pause"], k=options.steps):
            node_id = generator.choice(node_ids)
            log_event(f"{action=} {node_id=}")
            workload.alter_table()
            workload.send_changes(1)
            if options.lagging and generator.random() < 0.3:
                workload.advance_lagging_source()
            workload.alter_table()
            if action in ("restart", "stop"):
                cluster.kill_nodes(node_id, signal_number=signal.SIGKILL if action == "restart" else signal.SIGTERM)
                cluster.start_nodes(node_id)
                workload.send_changes(12)
                cluster.wait_for_sql(node_id)
            elif action == "pause":
                cluster.processes[node_id].send_signal(signal.SIGSTOP)
                time.sleep(3)
                cluster.processes[node_id].send_signal(signal.SIGCONT)
            elif action == "backup":
                run_backup(cluster, "--keep", 1)
            elif action == "repair" and options.s3:
                cluster.s3_proxies[node_id].fault = None
            elif action == "repair" and contents:
                Path.write_bytes(*contents.popitem())
            elif action == "truncate":
                table = generator.choice(list(KEY_TYPES))
                workload.rows[table].clear()
                workload.send_transaction([{"op": "truncate", "table": table}])
                if options.lagging:
                    # A truncation ends the deferral, so the earlier snapshots of that table stay unreadable.
                    workload.advance_lagging_source()
            workload.send_changes(4)
            workload.compare_readable_tables()
        for path, content in contents.items():
            path.write_bytes(content)
        for proxy in cluster.s3_proxies.values():
            proxy.fault = None
        workload.send_changes(8)
        workload.compare_all_tables()
    workload.send_changes(4)
    cluster.kill_nodes(*node_ids)
    cluster.start_nodes(*node_ids)
    workload.compare_all_tables()
    if options.s3:
        return f"transaction_count={len(workload.log)}"
    require(run_backup(cluster, "--keep", 1)[0] == 0, "the backup after the repair failed")
    workload.ingest.kill()
    erase_cluster(cluster)
    status, output = run_restore(cluster)
    require(status == 0, f"restore failed: {output}")
    cluster.start_nodes(*node_ids)
    cluster.wait_for_sql(*node_ids)
    workload.ingest = cluster.open_ingest("shard")
    workload.send_changes(1)
    workload.compare_all_tables()
    return f"transaction_count={len(workload.log)}"


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("seed", 1), ("nodes", 1), ("rounds", 1), ("steps", 4)):
        parser.add_argument(f"--{name}", type=int, default=default)
    for name in ("control", "lagging", "s3"):
        parser.add_argument(f"--{name}", action="store_true")
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs")
    options = parser.parse_args()
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        if options.s3:
            cluster.enable_s3(options.nodes)
        try:
            return True, run_history(cluster, options)
        finally:
            if options.log_directory:
                options.log_directory.mkdir(exist_ok=True)
                for path in cluster.directory.glob("*.log"):
                    shutil.copy(path, options.log_directory)


if __name__ == "__main__":
    run_main("random_deferred_tables", main)
