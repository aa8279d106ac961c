#!/usr/bin/env python3
"""A drill cluster backs up to the original's backup store with --keep 1, which must leave the original's newest backup.

`restore` without --backup must not return the drill's older rows. --control makes no backup of the drill.
"""

import re

from procedures import IS_CONTROL, get_http_address, parse_next_sequences, run_backup, run_command

from cluster import require, run_main
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as original, create_fault_cluster() as drill:
        original.memory = drill.memory = "1g"
        original.extra_config = drill.extra_config = ["checkpoint_interval_seconds = 2"]
        store = original.directory / "backups"
        source, = original.start_cluster(node_count=1)
        source.insert_rows(100, 100)
        require(run_backup(original)[0] == 0, "the first backup failed")
        require(run_command("restore", "--from", store, "--to", drill.object_directory)[0] == 0, "the drill's restore failed")
        drill.start_nodes(1)
        source.insert_rows(100, 100)
        name, = re.findall(r"Backup (\S+) has", run_backup(original, "--keep", 1)[1])
        drill.wait_until_ready(1)
        if not IS_CONTROL:
            status, _ = run_command("backup", "--server", get_http_address(drill, 1), "--to", store, "--keep", 1)
            require(status == 0, "the drill's backup failed")
        _, output = run_command("restore", "--from", store, "--to", original.directory / "by-name", "--backup", name)
        require(parse_next_sequences(output) == {"shard_1": 3}, f"the original's backup is lost: {output}")
        status, output = run_command("restore", "--from", store, "--to", original.directory / "by-default")
        return parse_next_sequences(output) == {"shard_1": 3} if status == 0 else name in output, output


run_main("keep_deletes_backups_of_another_cluster", main)
