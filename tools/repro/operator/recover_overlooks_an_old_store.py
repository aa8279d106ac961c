#!/usr/bin/env python3
"""After a put-back, `admin recover` without --from-checkpoint says that no source needs recovery, although one cannot serve.

It should name the option instead. --control follows the manual, which has the option.
"""

import shutil
import time

from procedures import IS_CONTROL, get_http_address, put_back_copy, run_command

from cluster import run_main
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        source.ingest.kill()
        cluster.kill_nodes(1, 2, 3)
        shutil.copytree(cluster.object_directory, cluster.directory / "copy")
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        source.restart_sender(1)
        source.insert_rows(1000, 1000)
        time.sleep(10)  # The logs then need a checkpoint that the copy lacks.
        source.ingest.kill()
        cluster.kill_nodes(1, 2, 3)
        put_back_copy(cluster)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_for_sql(1)
        _, output = run_command("admin", "recover", "--server", get_http_address(cluster, 1), *["--from-checkpoint"] * IS_CONTROL)
        return "no source needs recovery" not in output, output


run_main("recover_overlooks_an_old_store", main)
