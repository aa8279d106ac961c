#!/usr/bin/env python3
"""While one shard is down, a staging table that another creates and drops makes an unaltered table fail with 55000.

Release 0.3.0 keeps answering at the last snapshot. The control's staging table is temporary.
"""

import time

from case_runner import Context, run_cases
from cluster import require

SETUP = ("CREATE TABLE t (id int PRIMARY KEY, amount int)", "INSERT INTO t VALUES (1, 5)")


def check_shard_is_down(context: Context, is_control: bool) -> None:
    context.mirror_database(*SETUP)
    server = context.use_private_server()
    context.mirror_database(*SETUP)
    context.compare_rows()
    server.stop_server()
    context.execute_sql(f"CREATE {'TEMPORARY' if is_control else ''} TABLE staging AS SELECT * FROM t; DROP TABLE staging")
    time.sleep(2)
    rows = context.cluster.execute("SELECT * FROM t").rows
    require(rows == [("1", "5")] * 2, f"expected one row of each shard: rows={rows}")


run_cases("staging_table_blocks_unaltered_table", check_shard_is_down)
