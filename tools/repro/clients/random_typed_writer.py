#!/usr/bin/env python3
"""A Java client sends values of random distributions to four tables while columns are widened and nodes are killed.

Every stored value is compared with a model. The variable SEED selects the history, and
CLIENT_LAUNCHER another release's client. The control has no DDL and no node faults.
"""

import os
import random
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import LAUNCHER, require, run_main, start_cluster

JAVA = Path(os.environ.get("JAVA_HOME", "/usr/lib/jvm/temurin-25-jdk-amd64"), "bin/java")
HOME = Path(os.environ.get("CLIENT_LAUNCHER", LAUNCHER)).resolve().parent.parent
SEED = int(os.environ.get("SEED", 1))
DURATION_SECONDS = 75
KEY_TYPES = ["bigint", "text", "uuid", "numeric(20,4)"]
COLUMNS = ("a boolean, b smallint, c integer, d bigint, e real, f double precision, g numeric, h numeric(20,4), i timestamptz, "
           "j uuid, k bytea, l text, m varchar(400), n text")
# The writer keeps its first definitions, so the nodes convert its batches.
MIGRATIONS = ["ALTER b TYPE integer", "ALTER c TYPE numeric", "ALTER m TYPE text", "ALTER h TYPE numeric(24,4)", "ADD o text DEFAULT 'new'"]


def main() -> tuple[bool, str]:
    generator = random.Random(SEED)
    with start_cluster() as cluster:
        for index, key_type in enumerate(KEY_TYPES):
            cluster.execute(f"CREATE TABLE shard_{index} (id {key_type} PRIMARY KEY, {COLUMNS})")
        cluster.execute("CREATE TABLE shard_sequence (sequence bigint PRIMARY KEY); CREATE SOURCE shard")
        class_path = f"{HOME}/lib/*" if (HOME / "lib").is_dir() else (HOME / "distribution/target/classpath.txt").read_text().strip()
        ingest_addresses, sql_addresses = (
            ",".join(f"127.0.0.1:{node[port]}" for node in cluster.nodes) for port in ("ingest_port", "sql_port"))
        url = f"jdbc:postgresql://{sql_addresses}/livemirror?user=livemirror&loadBalanceHosts=true"
        writer = subprocess.Popen(
            [JAVA, f"@{HOME}/bin/jvm.options", "-Xmx1g", "-cp", class_path, Path(__file__).with_name("TypedWriter.java"),
             ingest_addresses, url, "shard", str(SEED), str(DURATION_SECONDS)], stdout=subprocess.PIPE, text=True)
        # The model has no defaults, so the writer must fetch its definitions before a migration adds one.
        require(writer.stdout.readline() == "ready\n", "set-up failed: the writer did not fetch its definitions")
        deadline = time.monotonic() + DURATION_SECONDS
        statements = [f"ALTER TABLE shard_{index} {action}" for index in range(len(KEY_TYPES)) for action in MIGRATIONS]
        generator.shuffle(statements)
        try:
            while writer.poll() is None and time.monotonic() < deadline and "--control" not in sys.argv:
                time.sleep(10)
                cluster.execute(";".join(statements[:4]))
                del statements[:4]
                time.sleep(2)
                cluster.kill_nodes([node["pid"] for node in generator.sample(cluster.nodes, generator.choice([1, 1, 3]))])
                cluster.start()
            output = writer.communicate(timeout=DURATION_SECONDS + 90)[0].strip()
        finally:
            writer.kill()
        require(writer.returncode == 0, f"seed={SEED}: the writer exited with status={writer.returncode}")
        (anomaly_count,), = cluster.execute("SELECT anomaly_count FROM system.sources").rows
        return anomaly_count == "0", f"seed={SEED} {output} anomaly_count={anomaly_count}"


run_main("random_typed_writer", main)
