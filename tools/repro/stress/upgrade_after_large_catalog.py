#!/usr/bin/env python3
"""A cluster that definitions ran out of memory under release 0.3.0 must start on this release with all its rows.

The cases are those of E3, E4 and E6. many_tables_and_sources.py --upgrade has E2.
"""

import argparse
import os
from contextlib import suppress

from stress_support import describe_exits, read_node_log, save_node_logs
from cluster import LAUNCHER, require, run_main
from fault_cluster import create_fault_cluster, log_event, poll_until, start_thread
from pgwire import SqlError

# memory, node count, source count, table count, column count, tables in the first transaction
CASES = {"many_statements": ("1g", 3, 48, 2000, 1, 1600), "large_transaction": ("1g", 3, 48, 2000, 30, 2000),
         "large_catalog": ("4g", 2, 1, 4200, 130, 4200)}


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=CASES, default="large_transaction")
    parser.add_argument("--control", action="store_true", help="create no further tables")
    options = parser.parse_args()
    memory, node_count, source_count, table_count, column_count, bulk_count = CASES[options.case]
    with create_fault_cluster() as cluster:
        save_node_logs(cluster)
        cluster.memory, cluster.launcher = memory, os.environ["LIVEMIRROR_0_3_0"]
        source, = cluster.start_cluster(node_count)
        source.insert_rows(20_000)
        source.ingest.kill()
        columns = "".join(f", column_{index} text" for index in range(1, column_count))
        tables = [f"CREATE TABLE table_{index} (id bigint PRIMARY KEY{columns});" for index in range(table_count)]
        bulk = ["BEGIN", *("".join(tables[start:start + 100]) for start in range(0, bulk_count, 100)), "COMMIT"]
        sources = ["".join(f"CREATE SOURCE idle_{index} WITH (staged = true);" for index in range(source_count))]
        statements = sources + bulk if options.case == "large_transaction" else bulk + sources + tables[bulk_count:]

        def execute_statements() -> None:
            with suppress(OSError, SqlError), cluster.open_connection(1, 150) as connection:
                for statement in ["SET statement_timeout = 0", *statements]:
                    connection.execute(statement)

        def has_failed() -> bool:
            return bool(describe_exits(cluster)) or any("OutOfMemoryError" in read_node_log(cluster, node_id) for node_id in cluster.processes)

        if not options.control:
            thread = start_thread(execute_statements)
            poll_until(lambda: has_failed() or not thread.is_alive(), 150)
            require(poll_until(has_failed, 60), "release 0.3.0 takes these definitions")
            log_event(f"release 0.3.0: has_failed={has_failed()} exits={describe_exits(cluster)}")
        cluster.kill_nodes(*cluster.processes)
        for path in cluster.directory.glob("node-*.log"):
            path.unlink()
        cluster.launcher = LAUNCHER
        cluster.start_nodes(*cluster.processes)
        require(poll_until(lambda: has_failed() or cluster.is_ready(*cluster.processes), 240) and not has_failed(),
                f"the upgraded cluster is not ready: has_failed={has_failed()} exits={describe_exits(cluster)}")
        cluster.require_exact_result(*cluster.processes)
        source.ingest = cluster.open_ingest(source.name)
        source.insert_rows(5000)
        cluster.require_exact_result(*cluster.processes)
        return not has_failed(), f"row_count={source.key_count} has_failed={has_failed()}"


run_main("upgrade_after_large_catalog", main)
