#!/usr/bin/env python3
"""Ordinary use gives no internal error or needless warning, and an error names what the operator must repair.

password: a password that SASLprep makes empty is used as it is, as in PostgreSQL. --control uses a letter.
parquet: an export of a short numeric, and a load of an empty row group, print no warning. --control has neither.
full_store: a node that cannot start on a full directory store names it. This needs root. --control leaves the disk free.
"""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import LAUNCHER, require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster
from pgwire import SqlError
from role_sessions import get_outcome, parse_arguments, run_cases

PYARROW_PYTHON = "/var/tmp/livemirror-test-tools/adbc-client/bin/python"
PSQL = "/var/tmp/livemirror-test-tools/postgresql-15/bin/psql"


def check_password(cluster: FaultCluster, is_control: bool) -> str | None:
    password = "x" if is_control else "\u00ad"
    with cluster.open_connection(1) as connection:
        outcome = get_outcome(connection, f"CREATE USER ana PASSWORD '{password}'")
    if isinstance(outcome, SqlError):
        return str(outcome)
    statuses = [subprocess.run([PSQL, "-Xw", "-h", "127.0.0.1", "-p", str(cluster.get_port(1, 0)), "-c", "SELECT 1", "livemirror", "ana"],
                               env={**os.environ, "PGPASSWORD": attempt}, capture_output=True).returncode for attempt in (password, password * 2)]
    return None if statuses == [0, 2] else f"the right and a wrong password gave {statuses=}"


def check_parquet(cluster: FaultCluster, is_control: bool) -> str | None:
    path = cluster.directory / "rows.parquet"
    export = subprocess.run([LAUNCHER, "export", "--port", str(cluster.get_port(1, 0)), "--query",
                             f"SELECT 1.5::numeric({12 if is_control else 5}, 2) AS amount", path], capture_output=True, text=True)
    subprocess.run([PYARROW_PYTHON, "-c", "import sys, pyarrow as a, pyarrow.parquet as p; t = a.table({'id': [1]}); "
                    f"w = p.ParquetWriter(sys.argv[1], t.schema); {'' if is_control else 'w.write_table(t.slice(1)); '}w.write_table(t); w.close()",
                    path], check=True)
    cluster.execute_sql(1, "CREATE TABLE loaded (id int PRIMARY KEY)", "CREATE SOURCE loader")
    load = subprocess.run([LAUNCHER, "source", "load", "--servers", f"127.0.0.1:{cluster.get_port(1, 1)}", "--source", "loader",
                           "--table", "loaded", path], capture_output=True, text=True)
    cluster.execute_sql(1, "DROP SOURCE loader")
    require(export.returncode == load.returncode == 0, f"a command has failed: {export.stderr}{load.stderr}")
    return " ".join(line for line in (export.stderr + load.stderr).splitlines() if " WARN " in line) or None


def check_full_store(cluster: FaultCluster, is_control: bool) -> str | None:
    cluster.kill_nodes(3)
    filler, log_file = cluster.object_directory / "filler", cluster.directory / "node-3.log"
    log_file.unlink()
    with suppress(OSError), filler.open("wb", buffering=0) as file:
        while not is_control:
            file.write(bytes(1 << 16))
    cluster.start_nodes(3)
    wait_until(lambda: cluster.processes[3].poll() is not None or cluster.is_ready(3), "node 3 has started or exited")
    filler.unlink()
    last_line = log_file.read_text().splitlines()[-1]
    return None if cluster.processes[3].poll() is None or str(cluster.object_directory) in last_line else last_line


def main() -> tuple[bool, str]:
    checks = {"password": check_password, "parquet": check_parquet, "full_store": check_full_store}
    arguments = parse_arguments(__doc__, checks)
    with create_fault_cluster() as cluster:
        cluster.object_directory.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", str(cluster.object_directory)], check=True)
        cluster.exit_stack.callback(lambda: (cluster.stop_processes(), subprocess.run(["umount", str(cluster.object_directory)])))
        cluster.start_cluster()
        return run_cases(arguments.case, lambda name: checks[name](cluster, arguments.control))


run_main("misleading_messages", main)
