#!/usr/bin/env python3
"""Faults while every source is inside a stalled transaction, with a checkpoint interval of 1 s.

A named snapshot and a backup from before those transactions must complete during the stall. Every answer, snapshot and restored
backup must equal the model. --mixed starts with release 0.5.0, and each killed node returns with the release under test.
"""

import argparse
import random
import re
import signal
import sys
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))
from procedures import get_earlier_launcher, parse_next_sequences, run_backup, run_command

from cluster import LAUNCHER, create_temporary_directory, encode_heartbeat, require, run_main, wait_until
from fault_cluster import DIGEST_QUERY, FaultCluster, HistoryChecker, ModelSource, create_fault_cluster, log_event
from pgwire import format_timestamp, parse_timestamp

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=6)
parser.add_argument("--mixed", action="store_true")
parser.add_argument("--s3", action="store_true")
OPTIONS = parser.parse_args()
NODE_IDS = (1, 2, 3)
ROW_COUNT = 60_000


def stall_transaction(source: ModelSource, transaction: bytes) -> bytes:
    """Send transaction without its commit, and return the unsent bytes."""
    commit_offset = transaction.index(b'{"op":"commit"}')
    source.ingest.send(transaction[:commit_offset])
    return transaction[commit_offset:]


def inject_fault(cluster: FaultCluster, generator: random.Random, kinds: list[str], upgraded_ids: set[int]) -> None:
    kind, node_id = generator.choice(kinds), generator.choice(NODE_IDS)
    log_event(f"fault {kind=} {node_id=}")
    if kind == "pause":
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(generator.uniform(2, 5))
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    elif kind == "alter":
        cluster.execute_sql(node_id, "ALTER TABLE item ADD COLUMN note text", "ALTER TABLE item DROP COLUMN note")
    else:
        node_ids = NODE_IDS if kind == "kill_all" else (node_id,)
        cluster.kill_nodes(*node_ids)
        if kind == "wipe":
            cluster.wipe_nodes(node_id)
        time.sleep(generator.uniform(0, 3))
        cluster.start_nodes(*node_ids)
        upgraded_ids.update(node_ids)
    cluster.wait_for_sql(*NODE_IDS)
    if kind == "wipe":
        cluster.wait_until_ready(*NODE_IDS)


def check_snapshot(cluster: FaultCluster, name: str, timestamp: int) -> None:
    results = []
    wait_until(lambda: results.append(cluster.execute_sql(1, f"SET snapshot_name = '{name}'", DIGEST_QUERY)) or True, f"{name=} answers")
    require(results[0].get_snapshot() == timestamp and not cluster.find_mismatch(results[0]), f"{name=} {cluster.find_mismatch(results[0])}")


def check_restore(cluster: FaultCluster) -> None:
    with ExitStack() as exit_stack:
        restored = FaultCluster(exit_stack.enter_context(create_temporary_directory()), exit_stack, OPTIONS.seed)
        restored.sources = cluster.sources
        status, output = run_command("restore", "--from", cluster.directory / "backups", "--to", restored.object_directory)
        require(status == 0, f"restore failed: {output}")
        restored.start_nodes(1)
        cut = parse_timestamp(re.findall(r"snapshot timestamp (\S+Z)", output)[0])
        wait_until(lambda: restored.query_at(1, cut), "the restored cluster answers", 90)
        mismatch = restored.find_mismatch(restored.query_at(1, cut))
        require(not mismatch, f"the restored cluster differs: {mismatch}")
        for name, next_sequence in parse_next_sequences(output).items():
            source = cluster.sources[name]
            restored.open_ingest(name).send(b"".join(source.log[next_sequence - 1:]) + encode_heartbeat(source.advance_clock()))
        restored.require_exact_result(1, timeout=90)


def main() -> tuple[bool, str]:
    generator = random.Random(OPTIONS.seed)
    with create_fault_cluster(OPTIONS.seed) as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 1"]
        upgraded_ids = set() if OPTIONS.mixed else set(NODE_IDS)
        cluster.launcher = get_earlier_launcher("LIVEMIRROR_0_5_0") if OPTIONS.mixed else LAUNCHER
        if OPTIONS.s3:
            cluster.enable_s3()
        sources = cluster.start_cluster(source_count=4)
        cluster.launcher = LAUNCHER
        for source in sources:
            source.insert_rows(ROW_COUNT)
        checker, snapshots, has_backup = HistoryChecker(cluster, NODE_IDS, 0.3), {}, False
        for round_index in range(OPTIONS.rounds):
            for source in sources:
                source.start_stream(300, 0.05)
            time.sleep(generator.uniform(1, 3))
            for source in sources:
                source.stop_stream()
            # These rows reach no checkpoint before the stall.
            prefixes = [source.generate_transaction(generator.sample(range(ROW_COUNT), 500)) for source in sources]
            timestamp = max(source.advance_clock() for source in sources)
            transactions = [source.generate_transaction(generator.sample(range(ROW_COUNT), 50_000), range(100)) for source in sources]
            remainders = []
            for source, prefix, transaction in zip(sources, prefixes, transactions):
                source.ingest.send(prefix + encode_heartbeat(timestamp))
                remainders.append(stall_transaction(source, transaction))
            is_upgraded = len(upgraded_ids) == len(NODE_IDS)
            kinds = ["kill", "kill", "pause", "alter", *(["kill_all", "wipe"] if is_upgraded else [])]
            # A backup waits for each source's checkpoint after the last DDL.
            inject_fault(cluster, generator, kinds if round_index < OPTIONS.rounds - 1 else ["kill"], upgraded_ids)
            if is_upgraded and round_index == OPTIONS.rounds - 1:
                require(run_backup(cluster)[0] == 0, "the backup failed inside the transactions")
                has_backup = True
            if is_upgraded:
                name = f"round_{round_index}"
                wait_until(lambda: cluster.query_at(1, timestamp), f"the watermark reaches {timestamp=}")
                cluster.execute_sql(1, f"CREATE SNAPSHOT {name} AT '{format_timestamp(timestamp)}'")
                wait_until(lambda: cluster.execute_sql(1, f"SELECT state FROM system.snapshots WHERE name = '{name}'").rows == [("ready",)],
                           f"snapshot {name} is ready inside the transactions")
                snapshots[name] = timestamp
                check_snapshot(cluster, name, timestamp)
                if generator.random() < 0.5:
                    cluster.execute_sql(1, f"DROP SNAPSHOT {name}")
                    del snapshots[name]
            inject_fault(cluster, generator, [kind for kind in kinds if kind != "alter"], upgraded_ids)
            for source, remainder in zip(sources, remainders):
                if generator.random() < 0.25:
                    source.restart_sender(source.ingest.saved_sequence)
                else:
                    source.ingest.send(remainder)
            for source in sources:
                source.wait_until_saved()
                source.ingest.send(encode_heartbeat(source.advance_clock()))
            cluster.require_exact_result(*NODE_IDS, timeout=90)
            log_event(f"{round_index=} {cluster.describe_sources(1)}")
        for name, timestamp in snapshots.items():
            check_snapshot(cluster, name, timestamp)
        summary = checker.require_valid_history()
        for node_id in NODE_IDS:
            lines = [line for line in (cluster.directory / f"node-{node_id}.log").read_text().splitlines() if re.search("ERROR|WARN|Exception", line)]
            for line in {re.sub(r"\d+", "", line): line for line in lines}.values():
                log_event(f"{node_id=} {line}")
        cluster.stop_processes()
        if has_backup:
            check_restore(cluster)
        return True, summary


run_main("stalled_transaction_history", main)
