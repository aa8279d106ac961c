#!/usr/bin/env python3
"""A named snapshot keeps the mirrored tables at its timestamp (docs/snapshots.md), but lacks one that was reloaded afterwards.

Trigger: a rewrite on the source reloads it while another source has yet to pass the timestamp. --control lets that source pass it first.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, run_main, wait_until
from pgwire import format_timestamp
from postgres_source import create_postgres_context
from role_sessions import PushedSource, get_outcome, parse_arguments


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__)
    with create_postgres_context(arguments.postgres_version) as context:
        cluster = context.cluster
        database = context.mirror_database("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        cluster.execute("CREATE SOURCE late")
        late = PushedSource(cluster.open_ingest("late"))
        context.query_mirror("TABLE t", 60)
        late.is_silent = not arguments.control
        cluster.execute(f"CREATE SNAPSHOT midnight AT '{format_timestamp(get_micros() + 2_000_000)}'")
        time.sleep(6)
        database.execute_sql("ALTER TABLE t ALTER id TYPE int USING id + 1")
        time.sleep(3)
        late.is_silent = False
        wait_until(lambda: cluster.execute("SELECT state FROM system.snapshots").rows != [("pending",)], "the snapshot is complete")
        with cluster.connect(options="-c snapshot_name=midnight") as connection:
            outcome = get_outcome(connection, "TABLE t")
        return outcome == [("1",)], f"the snapshot of the reloaded table has {outcome}"


run_main("reload_makes_snapshot_partial", main)
