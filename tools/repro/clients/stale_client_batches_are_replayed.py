#!/usr/bin/env python3
"""A table gets 1,000 columns and a wider type while a Java client runs. Its batches must be saved and replayed exactly (P25, P74).

--load uses `source load` instead. --control adds one column.
"""

import random
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "stress"))
from stress_support import IS_CONTROL, describe_exits, find_jdk_program

from cluster import LAUNCHER, get_micros, require, run_main, wait_until
from fault_cluster import INGEST_OFFSET, FaultCluster, create_fault_cluster, log_event

HOME = Path(LAUNCHER).resolve().parent.parent
ALTER_TABLE = "ALTER TABLE feature ALTER amount TYPE numeric, ADD flag int DEFAULT 5" + "".join(
    f", ADD c{index} text" for index in range(0 if IS_CONTROL else 999))
Rows = dict[int, tuple[int, int]]


def send_changes(cluster: FaultCluster, address: str) -> Rows:
    class_path = f"{HOME}/lib/*" if (HOME / "lib").is_dir() else (HOME / "distribution/target/classpath.txt").read_text().strip()
    writer = subprocess.Popen([find_jdk_program(cluster, "java"), f"@{HOME}/bin/jvm.options", "-cp", class_path,
                               Path(__file__).with_name("StaleWriter.java"), address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.exit_stack.callback(writer.kill)
    require("opened\n" in (writer.stdout or ()), "the writer has exited")
    cluster.execute_sql(1, ALTER_TABLE)
    rows: Rows = {}
    lines = []
    for sequence in range(1, 41):
        lines.append(f"begin {sequence} {get_micros()}")
        for _ in range(random.choice((1, 50, 10_000))):
            row_id, new_id, amount = (random.randrange(50_000) for _ in range(3))
            previous = rows.pop(row_id, None)
            if previous is None:
                rows[row_id] = amount, sequence
                lines.append(f"insert {row_id},{amount},{sequence}")
            elif new_id in rows:
                lines.append(f"delete {row_id}")
            else:
                rows[new_id] = amount, previous[1]
                lines.append(f"update {row_id} {new_id},{amount}")
        lines.append("commit")
    output, _ = writer.communicate("\n".join([*lines, f"heartbeat {get_micros()}"]), 150)
    require("saved" in output, f"the writer failed: {output} {describe_exits(cluster)}")
    return rows


def load_file(cluster: FaultCluster, address: str) -> Rows:
    rows = {row_id: (random.getrandbits(30), random.getrandbits(30)) for row_id in range(1_000_000)}
    path = cluster.directory / "feature.csv"
    path.write_text("id,amount,note\n" + "".join(f"{row_id},{amount},{note}\n" for row_id, (amount, note) in rows.items()))
    load = subprocess.Popen([LAUNCHER, "source", "load", "--servers", address, "--source", "shard", "--table", "feature", path])
    cluster.exit_stack.callback(load.kill)
    wait_until(lambda: int(cluster.get_source_column(1, "shard", "saved_sequence") or 0) >= 20, "the load is in progress")
    load.send_signal(signal.SIGSTOP)
    time.sleep(1)
    cluster.execute_sql(1, ALTER_TABLE)
    saved_sequence = int(cluster.get_source_column(1, "shard", "saved_sequence"))
    require(saved_sequence < 48, f"the load had ended before ALTER TABLE, at {saved_sequence=}")
    log_event(f"altered the table at {saved_sequence=}")
    load.send_signal(signal.SIGCONT)
    require(load.wait(240) == 0, f"the load failed: {describe_exits(cluster)}")
    return rows


def main() -> tuple[bool, str]:
    random.seed(1)
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.start_cluster(source_count=0)
        cluster.execute_sql(1, "CREATE TABLE feature (id int PRIMARY KEY, amount int, note text)", "CREATE SOURCE shard")
        rows = (load_file if "--load" in sys.argv else send_changes)(cluster, f"127.0.0.1:{cluster.get_port(1, INGEST_OFFSET)}")
        expected = sorted((str(row_id), str(amount), str(note), "5") for row_id, (amount, note) in rows.items())
        for is_restarted in (False, True):
            if is_restarted:
                cluster.kill_nodes(1, 2, 3)
                cluster.start_nodes(1, 2, 3)
            wait_until(lambda: cluster.describe_query(1, "SELECT count(*) FROM feature") == f"[('{len(rows)}',)]", "all rows are visible", 120)
            require(sorted(cluster.execute_sql(1, "SELECT id, amount, note, flag FROM feature").rows) == expected, f"wrong rows; {is_restarted=}")
            require(not describe_exits(cluster), str(describe_exits(cluster)))
            log_event(f"all rows are equal; {is_restarted=}")
        heap_error_count = sum(path.read_text().count("OutOfMemoryError") for path in cluster.directory.glob("node-*.log"))
        return heap_error_count == 0, f"row_count={len(rows)} {heap_error_count=}"


run_main("stale_client_batches_are_replayed", main)
