#!/usr/bin/env python3
"""Overlapping backups with --keep, beside senders and DDL, and then with one node down.

Each backup that exits 0 must restore to exactly its cut. It has what was saved before it began and before its last DDL, and the
senders continue into it. --secure uses a security_directory, and S3 for the cluster and the backups. It needs psql.
"""

import argparse
import os
import random
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from procedures import get_http_address, parse_next_sequences, run_command

from cluster import Ingest, create_temporary_directory, encode_heartbeat, require, run_main, wait_until
from fault_cluster import INGEST_OFFSET, SQL_OFFSET, FaultCluster, log_event, start_thread
from pgwire import Result, SqlError, parse_timestamp

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--secure", action="store_true")
OPTIONS = parser.parse_args()
KEPT_COUNT = 2


class BackupCluster(FaultCluster):
    """A cluster that has TLS and passwords if security_directory is set."""

    def __init__(self, exit_stack: ExitStack, security_directory: Path | None) -> None:
        super().__init__(exit_stack.enter_context(create_temporary_directory()), exit_stack, OPTIONS.seed)
        self.memory, self.security_directory = "1g", security_directory
        self.tls_options = ["--ca-certificate", str(security_directory / "ca.crt")] if security_directory else []
        self.extra_config = [f'security_directory = "{security_directory}"'] if security_directory else []

    def execute_sql(self, node_id: int, *statements: str) -> Result:
        if not self.security_directory:
            return super().execute_sql(node_id, *statements)
        process = subprocess.run(
            ["psql", f"host=127.0.0.1 port={self.get_port(node_id, SQL_OFFSET)} user=livemirror sslmode=require", "-XqAt",
             "--set=ON_ERROR_STOP=1", *(f"--command={statement}" for statement in statements)],
            capture_output=True, text=True, timeout=60)
        if process.returncode:
            raise SqlError("?????", process.stderr)
        return Result(rows=[tuple(line.split("|")) for line in process.stdout.splitlines()],
                      notices=[line.removeprefix("NOTICE:  ") for line in process.stderr.splitlines()])

    def is_ready(self, *node_ids: int) -> bool:
        if not self.security_directory:
            return super().is_ready(*node_ids)
        return all(self.execute_sql(node_id, "SELECT 1") for node_id in node_ids)

    def open_ingest(self, name: str) -> Ingest:
        addresses = ",".join(f"127.0.0.1:{self.get_port(node_id, INGEST_OFFSET)}" for node_id in self.processes)
        self.ingests.append(Ingest(addresses, name, *self.tls_options))
        return self.ingests[-1]


class BackupHistory:
    def __init__(self, cluster: BackupCluster) -> None:
        self.cluster = cluster
        self.store, self.store_options = str(cluster.directory / "backups"), []
        if cluster.s3_proxies:
            self.store = "s3://mirror/backups"
            self.store_options = ["--s3-region", "us-east-1", "--s3-endpoint", f"http://127.0.0.1:{cluster.s3_proxies[1].target_port}"]
        self.sequences_before_ddl = [self.get_saved_sequences()]
        self.is_stopped = threading.Event()

    def get_saved_sequences(self) -> dict[str, int]:
        return {name: source.ingest.saved_sequence for name, source in self.cluster.sources.items()}

    def run_ddl(self) -> None:
        """Replace a column of the senders' table. Its name counts the changes."""
        intervals = random.Random(OPTIONS.seed)
        while not self.is_stopped.wait(intervals.uniform(0.2, 5)):
            count = len(self.sequences_before_ddl)
            self.sequences_before_ddl.append(self.get_saved_sequences())
            self.cluster.execute_sql(1, f"ALTER TABLE item DROP COLUMN ddl_{count - 1}; ALTER TABLE item ADD COLUMN ddl_{count} int")

    def back_up(self, node_id: int, delay: float, target: Path) -> tuple[Path, str, dict[str, int]] | None:
        """Return the restored store, the output of restore, and what was saved before. None means that --keep was faster."""
        time.sleep(delay)
        saved_sequences = self.get_saved_sequences()
        status, output = run_command("backup", "--server", get_http_address(self.cluster, node_id), "--to", self.store,
                                     "--keep", KEPT_COUNT, *self.store_options, *self.cluster.tls_options)
        require(status == 0, f"the backup failed: {output}")
        name = re.findall(r"Backup (\S+) has", output)[0]
        command = ["restore", "--from", self.store, "--to", target, "--backup", name, *self.store_options]
        status, output = run_command(*command)
        if status == 0:
            return target, output, saved_sequences
        output = run_command(*command)[1]
        later_names = [other for other in re.findall(r"\d{8}T[\d.]+Z", output) if other > name]
        require("does not exist" in output and len(later_names) >= KEPT_COUNT, f"backup {name} cannot be restored: {output}")
        return None

    def check_restore(self, target: Path, output: str, saved_sequences: dict[str, int]) -> None:
        with ExitStack() as exit_stack:
            restored = BackupCluster(exit_stack, self.cluster.security_directory)
            restored.object_directory, restored.sources = target, self.cluster.sources
            restored.start_nodes(1)
            cut = parse_timestamp(re.findall(r"snapshot timestamp (\S+Z)", output)[0])
            wait_until(lambda: restored.query_at(1, cut), "the restored cluster answers", 90)
            result = restored.query_at(1, cut)
            require(result.get_snapshot() == cut and not restored.find_mismatch(result), f"{cut=} {restored.find_mismatch(result)}")
            (column,), = restored.execute_sql(1, "SELECT attname FROM pg_attribute WHERE attname LIKE 'ddl%'").rows
            ddl_sequences = self.sequences_before_ddl[int(column.removeprefix("ddl_"))]
            for name, next_sequence in parse_next_sequences(output).items():
                require(next_sequence > max(saved_sequences[name], ddl_sequences[name]),
                        f"{name=} {next_sequence=} {saved_sequences=} {ddl_sequences=}")
                source = restored.sources[name]
                restored.open_ingest(name).send(b"".join(source.log[next_sequence - 1:]) + encode_heartbeat(source.advance_clock()))
            restored.require_exact_result(1)
            log_event(f"{target.name} has {column=} and continues")


def main() -> tuple[bool, str]:
    with ExitStack() as exit_stack:
        security_directory = None
        if OPTIONS.secure:
            security_directory = exit_stack.enter_context(create_temporary_directory()) / "security"
            require(run_command("security", "init", "--directory", security_directory, "--hosts", "127.0.0.1")[0] == 0,
                    "security init failed")
            password = next(security_directory.glob("*password*")).read_text().strip()
            os.environ.update(LIVEMIRROR_PASSWORD=password, PGPASSWORD=password, AWS_ACCESS_KEY_ID="test",
                              AWS_SECRET_ACCESS_KEY="secret", AWS_EC2_METADATA_DISABLED="true")
        cluster = BackupCluster(exit_stack, security_directory)
        if OPTIONS.secure:
            cluster.enable_s3()
        sources = cluster.start_cluster(source_count=3)
        cluster.execute_sql(1, "ALTER TABLE item ADD COLUMN ddl_0 int")
        for source in sources:
            source.insert_rows(5000)
            source.start_stream(10, 0.02)
        # These log only the DDL.
        finished = cluster.create_source("finished")
        finished.insert_rows(5000)
        cluster.execute_sql(1, "ALTER SOURCE finished FINISH", "CREATE SOURCE empty", "ALTER SOURCE empty FINISH")
        history, delays, restores = BackupHistory(cluster), random.Random(OPTIONS.seed), []
        ddl_thread = start_thread(history.run_ddl)
        for round_index in range(2):
            with ThreadPoolExecutor() as executor:
                futures = [executor.submit(history.back_up, 1 + index % 2, delays.uniform(0, 12),
                                           cluster.directory / f"restored-{round_index}-{index}") for index in range(3)]
            restores += filter(None, (future.result() for future in futures))
            cluster.kill_nodes(3)
        require(ddl_thread.is_alive(), "a DDL statement failed")
        history.is_stopped.set()
        ddl_thread.join()
        for source in sources:
            source.stop_stream()
        cluster.stop_processes()
        for restore in restores:
            history.check_restore(*restore)
        return len(restores) >= 2 * KEPT_COUNT, f"restore_count={len(restores)} ddl_count={len(history.sequences_before_ddl) - 1}"


run_main("random_backups", main)
