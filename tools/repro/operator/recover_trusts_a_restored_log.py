#!/usr/bin/env python3
"""Like recover_trusts_an_old_disk.py, but node 3 keeps running while it is cut off, so not every reachable member has restarted.

--control keeps the current log of node 2. --in-place overwrites the files, so that nothing reveals the copy, as with a block-level one.
--reject cuts node 3 off by refusing connections, as if the other processes had ended. --without-store makes S3 unavailable meanwhile.
"""

import shutil
import sys
import time

from procedures import IS_CONTROL, get_http_address, run_command

from cluster import run_main
from fault_cluster import create_fault_cluster, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 600"]
        cluster.enable_peer_proxies(3)
        if "--without-store" in sys.argv:
            cluster.enable_s3()
        source, = cluster.start_cluster()
        source.insert_rows(300, 100)
        time.sleep(1)
        log_directory = cluster.directory / "node-2" / "log"
        shutil.copytree(log_directory, cluster.directory / "snapshot")
        for s3_proxy in cluster.s3_proxies.values():
            s3_proxy.fault = "unavailable"
        cluster.blocked_links |= {(1, 3), (3, 1), (2, 3), (3, 2)}
        rejecting_proxies = [cluster.peer_proxies[link] for link in cluster.blocked_links if "--reject" in sys.argv]
        for proxy in rejecting_proxies:
            proxy.reject_connections()
        source.restart_sender(1)
        source.insert_rows(300, 100)
        source.ingest.kill()
        cluster.kill_nodes(1, 2)
        for s3_proxy in cluster.s3_proxies.values():
            s3_proxy.fault = None
        if "--in-place" in sys.argv and not IS_CONTROL:
            shutil.copytree(cluster.directory / "snapshot", log_directory, copy_function=shutil.copyfile, dirs_exist_ok=True)
        elif not IS_CONTROL:
            shutil.rmtree(log_directory)
            shutil.copytree(cluster.directory / "snapshot", log_directory)
        for proxy in rejecting_proxies:
            proxy.start_listening()
        cluster.blocked_links -= {(2, 3), (3, 2)}
        cluster.start_nodes(2)
        cluster.wait_for_sql(2)
        _, output = run_command("admin", "recover", "--server", get_http_address(cluster, 2))
        cluster.blocked_links.clear()
        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        has_passed = poll_until(lambda: cluster.get_source_column(1, "shard_1", "saved_sequence") == "6", 20)
        return has_passed, f"expected saved_sequence=6, got {cluster.describe_sources(1)}; {output}"


run_main("recover_trusts_a_restored_log", main)
