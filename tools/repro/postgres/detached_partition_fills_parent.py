#!/usr/bin/env python3
"""A row that is inserted into a detached partition, outside its former bound, stays in the mirrored parent.

The same reading of the catalog has a dropped column of another table, so it is deferred. The control drops no column.
"""

from case_runner import Context, run_cases


def check_deferred_reading(context: Context, is_control: bool) -> None:
    context.mirror_database(
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE t_0 PARTITION OF t FOR VALUES FROM (0) TO (10)",
        "CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (10) TO (20)", "INSERT INTO t VALUES (1), (11)",
        "CREATE TABLE other (id int PRIMARY KEY, note text)")
    context.compare_rows()
    context.execute_sql("ALTER TABLE t DETACH PARTITION t_0; INSERT INTO t_0 VALUES (12);"
                        + ("" if is_control else "ALTER TABLE other DROP note"))
    context.compare_rows()


run_cases("detached_partition_fills_parent", check_deferred_reading)
