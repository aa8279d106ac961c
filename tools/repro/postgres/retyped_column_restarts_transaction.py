#!/usr/bin/env python3
"""A REPEATABLE READ transaction silently moves to a newer snapshot when another session retypes a text column that it reads.

The table is pushed. The cluster also has an unrelated PostgreSQL source that finished under release 0.2.0, whose launcher
LIVEMIRROR_0_2_0 names. The control leaves out the ALTER TABLE.
"""

import os

from case_runner import Context, run_cases

import cluster


def check_repeatable_read(context: Context, is_control: bool) -> None:
    mirror, current_launcher = context.cluster, cluster.LAUNCHER
    mirror.stop()
    mirror.data_directory = mirror.temporary_directory / f"upgraded_{cluster.get_micros()}"
    mirror.base_port = cluster.find_base_port()
    try:
        cluster.LAUNCHER = os.environ["LIVEMIRROR_0_2_0"]
        mirror.start()
        source = context.mirror_database("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        context.compare_rows()
        mirror.execute(f"ALTER SOURCE {source.name} FINISH", "CREATE TABLE parcel (id int PRIMARY KEY, status text)")
        mirror.stop()
    finally:
        cluster.LAUNCHER = current_launcher
    mirror.start()
    mirror.execute("CREATE SOURCE pushed")

    def insert_parcel(sequence: int) -> None:
        timestamp = cluster.get_micros()
        change = {"op": "insert", "table": "parcel", "row": {"id": sequence, "status": "created"}}
        mirror.send_log("pushed", cluster.encode_transaction(sequence, timestamp, [change]))
        mirror.query_at(timestamp, "SELECT * FROM parcel")

    insert_parcel(1)
    with mirror.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        sql = "SELECT count(status), snapshot_timestamp() FROM parcel"
        expected = connection.execute(sql).rows
        insert_parcel(2)
        if not is_control:
            mirror.execute("ALTER TABLE parcel ALTER COLUMN status TYPE varchar")
        actual = connection.execute(sql).rows
    cluster.require(actual == expected, f"the transaction's second query differs from its first: {expected=} {actual=}")


run_cases("retyped_column_restarts_transaction", check_repeatable_read)
