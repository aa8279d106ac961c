#!/usr/bin/env python3
"""Each of 400 published tables gets one bulk insert of about 1 MiB. No heap may run out, and the source must catch up (P74, P82).

The control inserts the same rows into one of the 400 tables. The case initial_load has the rows before CREATE SOURCE.
"""

from case_runner import Context, run_cases
from cluster import require, wait_until
from fault_cluster import poll_until

TABLE_COUNT, ROW_COUNT = 400, 9000
COLUMNS = ", ".join(f"c{index} int" for index in range(12))
DEFINITIONS = [f"CREATE TABLE t{index} (id int PRIMARY KEY, {COLUMNS})" for index in range(TABLE_COUNT)]


def list_inserts(is_control: bool) -> list[str]:
    return [f"INSERT INTO t{0 if is_control else index} (id) SELECT generate_series(1, {ROW_COUNT}) + {index * ROW_COUNT}"
            for index in range(TABLE_COUNT)]


def require_all_rows(context: Context) -> None:
    cluster = context.cluster

    def count_rows() -> int:
        return int(cluster.execute("SELECT sum(live_row_count) FROM system.tables").rows[0][0] or 0)

    def count_stopped_nodes() -> int:
        return sum(not cluster.is_alive(node["pid"]) for node in cluster.nodes)

    has_ended = poll_until(lambda: count_stopped_nodes() or count_rows() == TABLE_COUNT * ROW_COUNT, 90)
    errors = [line for path in cluster.data_directory.rglob("*.log") for line in path.read_text().splitlines()
              if "OutOfMemoryError" in line or "Stopping the node" in line]
    require(has_ended and not errors and not count_stopped_nodes(),
            f"stopped_node_count={count_stopped_nodes()} {has_ended=} error_count={len(errors)} {errors[:3]}")
    context.compare_rows("SELECT count(*), sum(id) FROM t0", timeout=60)


def check_one_transaction(context: Context, is_control: bool) -> None:
    context.create_source(context.create_database(*DEFINITIONS))
    wait_until(lambda: context.get_source_status()[0][0] == "active", "the source is active", 150)
    context.execute_sql(";".join(list_inserts(is_control)))
    require_all_rows(context)


def check_initial_load(context: Context, is_control: bool) -> None:
    context.create_source(context.create_database(*DEFINITIONS, *list_inserts(is_control)))
    require_all_rows(context)


run_cases("batch_buffers_of_many_tables", check_one_transaction, check_initial_load)
