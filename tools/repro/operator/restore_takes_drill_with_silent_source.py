#!/usr/bin/env python3
"""`restore` without --backup must not prefer a drill's older transactions to the original's newest backup.

A silent source gives all backups the same cut. --control lets that source send heartbeats.
"""

from procedures import IS_CONTROL, get_http_address, parse_next_sequences, run_backup, run_command

from cluster import require, run_main
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as original, create_fault_cluster() as drill:
        original.memory = drill.memory = "1g"
        original.extra_config = drill.extra_config = ["checkpoint_interval_seconds = 2"]
        store = original.directory / "backups"
        source, silent_source = original.start_cluster(node_count=1, source_count=2)
        silent_source.insert_rows(1, 1)
        if IS_CONTROL:
            silent_source.start_stream(0)
        source.insert_rows(100, 100)
        require(run_backup(original)[0] == 0, "the first backup failed")
        require(run_command("restore", "--from", store, "--to", drill.object_directory)[0] == 0, "the drill's restore failed")
        drill.start_nodes(1)
        source.insert_rows(1000, 100)
        require(run_backup(original)[0] == 0, "the second backup failed")
        drill.wait_until_ready(1)
        require(run_command("backup", "--server", get_http_address(drill, 1), "--to", store)[0] == 0, "the drill's backup failed")
        status, output = run_command("restore", "--from", store, "--to", original.directory / "restored")
        if status != 0:
            return "--backup" in output, output
        next_sequence = parse_next_sequences(output)[source.name]
        return next_sequence == len(source.log) + 1, f"the restored backup has {next_sequence=}, expected {len(source.log) + 1}"


run_main("restore_takes_drill_with_silent_source", main)
