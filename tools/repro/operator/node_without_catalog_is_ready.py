#!/usr/bin/env python3
"""A node that refuses every login, because it cannot save the catalog, fails /health/ready and /health/warm until its disk has space.

It needs root. --control leaves the disk free.
"""

import subprocess
from contextlib import suppress

from procedures import IS_CONTROL

from cluster import require, run_main, wait_until
from fault_cluster import HTTP_OFFSET, create_fault_cluster, get_http_status
from pgwire import SqlError


def get_health_statuses(http_port: int) -> list[int]:
    return [get_http_status(http_port, path) for path in ("/health/ready", "/health/warm")]


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        data_directory = cluster.directory / "node-3"
        data_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", str(data_directory)], check=True)
        cluster.exit_stack.callback(lambda: (cluster.stop_processes(), subprocess.run(["umount", str(data_directory)])))
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        http_port = cluster.get_port(3, HTTP_OFFSET)
        wait_until(lambda: get_health_statuses(http_port) == [200, 200], "node 3 is warm")
        with suppress(OSError), (data_directory / "filler").open("wb", buffering=0) as file:
            while not IS_CONTROL:
                file.write(bytes(1 << 20))
        cluster.execute_sql(1, "CREATE ROLE analyst; CREATE VIEW report AS SELECT 1", "DROP VIEW report")
        try:
            cluster.execute_sql(3, "SELECT 1")
            expected = [200, 200]
        except (SqlError, ConnectionError) as error:
            require("55000" in str(error), f"node 3 has failed with {error}")
            expected = [503, 503]
        require(IS_CONTROL or expected == [503, 503], "node 3 answers without the catalog")
        actual = get_health_statuses(http_port)
        (data_directory / "filler").unlink()
        wait_until(lambda: get_health_statuses(http_port) == [200, 200], "node 3 is ready again")
        return actual == expected, f"health statuses: {expected=} {actual=}"


run_main("node_without_catalog_is_ready", main)
