#!/usr/bin/env python3
"""A Java client flushes, rolls back, redelivers and reopens at random while nodes are killed and paused. Every answer is checked.

The variable SEED selects the history. The control has no node faults.
"""

import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import LAUNCHER, Cluster, require, run_main, start_cluster
from pgwire import Row
from postgres_source import repeat_action

JAVA = Path(os.environ.get("JAVA_HOME", "/usr/lib/jvm/temurin-25-jdk-amd64"), "bin/java")
HOME = Path(LAUNCHER).resolve().parent.parent
SEED = int(os.environ.get("SEED", 1))
DURATION_SECONDS = 90
CHECK_SQL = ("SELECT sequence, (SELECT count(*) FROM total), checksum, (SELECT coalesce(sum(id * amount), 0) FROM item) "
             "FROM total ORDER BY sequence DESC LIMIT 1")


def inject_fault(cluster: Cluster, generator: random.Random) -> None:
    pid = generator.choice(cluster.nodes)["pid"]
    if generator.random() < 0.3:
        cluster.kill_nodes([pid])
        cluster.start()
    else:
        cluster.send_signal(pid, signal.SIGSTOP)
        time.sleep(generator.uniform(0.2, 2))
        cluster.send_signal(pid, signal.SIGCONT)


def main() -> tuple[bool, str]:
    generator = random.Random(SEED)
    answers: set[Row] = set()
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE item (id bigint PRIMARY KEY, amount bigint, payload bytea);"
                        "CREATE TABLE total (sequence bigint PRIMARY KEY, checksum bigint); CREATE SOURCE shard")
        class_path = f"{HOME}/lib/*" if (HOME / "lib").is_dir() else (HOME / "distribution/target/classpath.txt").read_text().strip()
        addresses = ",".join(f"127.0.0.1:{node['ingest_port']}" for node in cluster.nodes)
        writer = subprocess.Popen(
            [JAVA, f"@{HOME}/bin/jvm.options", "-cp", class_path, Path(__file__).with_name("RandomWriter.java"),
             addresses, str(SEED), str(DURATION_SECONDS)], stdout=subprocess.PIPE, text=True)
        deadline = time.monotonic() + DURATION_SECONDS + 90
        try:
            with repeat_action(lambda: answers.update(cluster.execute(CHECK_SQL, node_index=random.randrange(3)).rows), 0.01):
                while writer.poll() is None and time.monotonic() < deadline:
                    time.sleep(2)
                    if "--control" not in sys.argv:
                        inject_fault(cluster, generator)
        finally:
            writer.kill()
        output = writer.communicate()[0]
        wrong_answers = [row for row in answers if row[0] != row[1] or row[2] != row[3]]
        require(not wrong_answers, f"seed={SEED} wrong_answers={wrong_answers[:5]}")
        require(writer.returncode == 0, f"seed={SEED}: the writer exited with status={writer.returncode}")
        sequence, watermark = output.split()[-2:]
        row, = cluster.query_at(int(watermark), CHECK_SQL).rows
        (anomaly_count,), = cluster.execute("SELECT anomaly_count FROM system.sources").rows
        return (row == (sequence, sequence, row[2], row[2]) and anomaly_count == "0",
                f"seed={SEED} sequence={sequence} last_row={row} anomaly_count={anomaly_count} state_count={len(answers)}")


run_main("random_java_writer", main)
