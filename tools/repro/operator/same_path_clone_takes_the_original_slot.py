#!/usr/bin/env python3
"""A block-level clone that is mounted at the original's path, as on another machine, follows the original's replication slot.

The original cannot continue afterwards. --control mounts the clone at another path, which is recognized.
--same-address also gives the clone the original's ports, and --same-volume-id the name of its image, as if volumes had no ids.
It needs root, and mounts two ext4 images in a private mount namespace.
"""

import os
import signal
import subprocess
import sys
from contextlib import ExitStack

from procedures import IS_CONTROL

from cluster import create_temporary_directory, get_micros, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, log_event
from postgres_source import Database, Server

SLOT_QUERY = "SELECT active, confirmed_flush_lsn, restart_lsn, inactive_since FROM pg_replication_slots"


def run_program(*arguments: object) -> None:
    subprocess.run([str(argument) for argument in arguments], check=True)


def has_row_count(cluster: FaultCluster, row_count: int) -> bool:
    return cluster.execute_sql(1, "SELECT count(*) FROM t").rows == [(str(row_count),)]


def get_source_state(cluster: FaultCluster) -> str:
    return cluster.get_source_column(1, "shard_1", "state")


def main() -> tuple[bool, str]:
    with create_temporary_directory() as directory, create_fault_cluster() as original, create_fault_cluster() as clone:
        server = Server(directory / "server", 18)
        original.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)",
                             "CREATE PUBLICATION mirror FOR TABLE t")
        run_program("mkfs.ext4", "-q", directory / "original.img", "8G")
        run_program("mount", "-o", "loop", directory / "original.img", original.directory)
        original.exit_stack.callback(run_program, "umount", "--lazy", original.directory)
        original.memory = clone.memory = "1g"
        original.start_nodes(1)
        original.wait_for_sql(1)
        original.execute_sql(1, f"CREATE SOURCE shard_1 FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        wait_until(lambda: original.query_at(1, get_micros(), "SELECT id FROM t").rows == [("1",)], "table t is loaded")
        original.kill_nodes(1, signal_number=signal.SIGTERM)
        wait_until(lambda: database.execute_sql(SLOT_QUERY)[0][0] == "f", "the original's WAL sender ends")
        log_event(f"slot after the original's stop: {database.execute_sql(SLOT_QUERY)}")
        run_program("umount", original.directory)
        run_program("cp", "--sparse=always", directory / "original.img", directory / "clone.img")
        run_program("mount", "-o", "loop", directory / "original.img", original.directory)

        if "--same-address" in sys.argv:
            clone.base_port = original.base_port
        if not IS_CONTROL:
            clone.directory, clone.object_directory = original.directory, original.object_directory
        with ExitStack() as clone_cleanup:
            image = directory / "clone.img"
            if "--same-volume-id" in sys.argv:
                clone_cleanup.callback((directory / "original.img").rename(directory / "renamed.img").rename, directory / "original.img")
                image = image.rename(directory / "original.img")
            run_program("mount", "-o", "loop", image, clone.directory)
            clone_cleanup.callback(run_program, "umount", "--lazy", clone.directory)
            log_event(f"slot before the clone's start: {database.execute_sql(SLOT_QUERY)}")
            clone.start_nodes(1)
            clone.wait_for_sql(1)
            (insert_lsn,), = database.execute_sql("INSERT INTO t VALUES (2)", "SELECT pg_current_wal_lsn()")
            advanced_slot_query = f"SELECT slot_name FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{insert_lsn}'"
            wait_until(lambda: database.execute_sql(advanced_slot_query) or get_source_state(clone) == "paused",
                       "the clone advances the slot or pauses its source")
            log_event(f"clone: {clone.describe_sources(1)}")
            clone.kill_nodes(1, signal_number=signal.SIGTERM)
        advanced_slots = database.execute_sql(advanced_slot_query)

        original.start_nodes(1)
        original.wait_for_sql(1)
        wait_until(lambda: (advanced_slots and get_source_state(original) == "error") or has_row_count(original, 2),
                   "the original continues or reports an error")
        if advanced_slots:
            return False, f"the clone advanced the slot of the original: {advanced_slots=} original={original.describe_sources(1)}"
        return True, "the clone paused its source, and the original continued"


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_main("same_path_clone_takes_the_original_slot", main)
