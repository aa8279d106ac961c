#!/usr/bin/env python3
"""P249: release 0.5.0 saved MySQL's names of over 63 bytes in full, so the snapshot after an upgrade takes them for other tables and columns.

The view must keep its rows, and the source must have no error. `--control` uses names of 63 bytes.
In the case `excluded`, a long name is also in excluded_tables, which 0.5.0 has ignored.
In the case `interrupted`, the nodes are killed before the log has saved the start of the first load. Needs LIVEMIRROR_0_5_0.
"""

import os
import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import cluster as cluster_module
from cluster import get_micros, require, run_main, wait_until
from debezium_source import Case, parse_options, start_servers


def main() -> tuple[bool, str]:
    launcher, cluster_module.LAUNCHER = cluster_module.LAUNCHER, os.environ["LIVEMIRROR_0_5_0"]
    column_name, table_name, excluded_name = (letter * (63 if options.control else 64) for letter in "ctx")
    excluded_names = ["heartbeat", *([excluded_name] if "excluded" in options.case else [])]
    with start_servers(worker_settings={"offset.flush.interval.ms": 1000}) as (cluster, kafka), ExitStack() as cleanup:
        case = Case("shop", cluster, kafka, cleanup, True)
        case.create_mysql(f"CREATE TABLE item (id int PRIMARY KEY, {column_name} int)", "INSERT INTO item VALUES (1, 2)",
                          *(sql for name in (table_name, excluded_name)
                            for sql in (f"CREATE TABLE {name} ({name[0]}_id int PRIMARY KEY)", f"INSERT INTO {name} VALUES (1)")))
        case.start_connector()
        case.wait_for_stream()
        cluster.execute(f"CREATE SOURCE shop FROM KAFKA '{kafka.format_url('shop').split('?')[0]}' WITH (excluded_tables = '{', '.join(excluded_names)}')")
        wait_until(lambda: cluster.execute("TABLE item").rows, "release 0.5.0 has loaded the table")
        cluster.execute("CREATE VIEW item_view AS SELECT * FROM item")
        tables_sql = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1"
        print(f"before the upgrade: tables={cluster.execute(tables_sql).rows}", flush=True)
        cluster.run_command("stop")
        if "interrupted" in options.case:
            # The first transaction after a snapshot makes the log save the load's start.
            case.stop_connector()
            case.database.is_heartbeat_paused = True
            start_offset = case.get_end_offset("shop.item")
            case.start_connector({"snapshot.mode": "always"})
            wait_until(lambda: case.get_end_offset("shop.item") > start_offset, "Debezium has started its snapshot", 60)
            wait_until(lambda: case.read_payloads("notification")[-1]["type"] == "COMPLETED", "Debezium has completed its snapshot", 60)
        cluster_module.LAUNCHER = launcher
        cluster.start("1g")
        wait_until(lambda: cluster.execute(f"ALTER SOURCE shop CONNECTION '{kafka.format_url('shop')}'"), "the source has its new URL")
        if "interrupted" in options.case:
            wait_until(lambda: (table_name[:63],) in cluster.execute(tables_sql).rows, "the catalog has the truncated names", 60)
            cluster.kill_nodes([node["pid"] for node in cluster.nodes])
            cluster.start("1g")
            case.database.is_heartbeat_paused = False
        case.take_new_snapshot()
        require(not (error := case.wait_for_watermark(get_micros() + 3_000_000)), f"the source has stopped: {error}")
        error = case.get_source_status()[3]
        print(f"after the upgrade: tables={cluster.execute(tables_sql).rows}\n{error=}", flush=True)
        answers = [cluster.execute(f"TABLE {name}").rows for name in ("item_view", table_name)]
        has_excluded_table = "excluded" in options.case and any(name.startswith(excluded_name[:63]) for name, in cluster.execute(tables_sql).rows)
    return answers == [[("1", "2")], [("1",)]] and not error and not has_excluded_table, f"{answers=} {error=} {has_excluded_table=}"


options = parse_options(["mirrored", "excluded", "interrupted"])
run_main("upgrade_truncates_mysql_names", main)
