#!/usr/bin/env python3
"""A gateway whose disk is full stores a commit, fails it with 08007, and then answers without its row.

The client checks the outcome as the error and docs/workspaces.md ask, repeats the write on another node, and so applies it twice.
It needs root. --control leaves the disk free.
"""

import subprocess
import time
from contextlib import suppress

from procedures import IS_CONTROL

from cluster import run_main, wait_until
from fault_cluster import create_fault_cluster, log_event
from pgwire import SqlError


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        data_directory = cluster.directory / "node-3"
        data_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", str(data_directory)], check=True)
        cluster.exit_stack.callback(lambda: (cluster.stop_processes(), subprocess.run(["umount", str(data_directory)])))
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        cluster.execute_sql(1, "CREATE TABLE payment AS SELECT 0 AS id")
        for payment_id in range(1, 4):
            insert_sql, count_sql = f"INSERT INTO payment VALUES ({payment_id})", f"SELECT count(*) FROM payment WHERE id = {payment_id}"
            wait_until(lambda: cluster.execute_sql(3, "INSERT INTO payment VALUES (0)", count_sql), "node 3 accepts writes")
            with cluster.open_connection(3) as connection:
                with suppress(OSError), (data_directory / "filler").open("wb", buffering=0) as file:
                    while not IS_CONTROL:
                        file.write(bytes(1 << 20))
                try:
                    connection.execute(insert_sql)
                except SqlError as error:
                    log_event(error)
                    # A refused check is harmless, because the client then knows that it has no answer.
                    with suppress(SqlError):
                        if error.sqlstate != "08007" or connection.execute(count_sql).rows == [("0",)]:
                            cluster.execute_sql(1, insert_sql)
            (data_directory / "filler").unlink()
            time.sleep(2)
            if (rows := cluster.execute_sql(1, count_sql).rows) not in ([("0",)], [("1",)]):
                return False, f"node 3 reported a stored write as absent, so it was applied twice: row_count={rows[0][0]}"
        return True, "no write was applied twice"


run_main("full_disk_hides_stored_commit", main)
