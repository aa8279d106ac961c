#!/usr/bin/env python3
"""One shard rewrites local timestamps to timestamptz. An unmigrated shard that joins afterwards is silently read as UTC.

In the control, that shard is active before the migration, and the column fails as documented.
"""

from case_runner import Context, compare_or_accept_refusal, run_cases
from cluster import wait_until
from pgwire import SqlError

SETUP = "CREATE TABLE t (id int PRIMARY KEY, scanned_at timestamp); INSERT INTO t VALUES (1, '2027-01-06 10:00')"


def migrate_first_shard(context: Context) -> None:
    context.execute_sql("ALTER TABLE t ALTER scanned_at TYPE timestamptz USING scanned_at AT TIME ZONE 'Asia/Tokyo'")
    context.query_mirror("SELECT id FROM t")


def compare_instants(context: Context) -> None:
    compare_or_accept_refusal(context, "SET TimeZone = 'Asia/Tokyo'; SELECT scanned_at::timestamptz FROM t", timeout=6)


def check_new_source(context: Context, is_control: bool) -> None:
    context.mirror_database(SETUP)
    if is_control:
        context.mirror_database(SETUP)
    migrate_first_shard(context)
    if not is_control:
        context.mirror_database(SETUP)
    compare_instants(context)


def check_staged_source(context: Context, is_control: bool) -> None:
    context.mirror_database(SETUP)
    context.create_source(context.create_database(SETUP), options=f"WITH (staged = {not is_control})")
    wait_until(lambda: context.cluster.execute("SET snapshot_sources = 'shard_2'", "TABLE t").rows, "shard_2 is loaded")
    migrate_first_shard(context)
    try:
        if not is_control:
            context.cluster.execute("ALTER SOURCE shard_2 ACTIVATE")
    except SqlError as error:
        context.notes.append(str(error))
        return
    compare_instants(context)


def check_reverse_migration(context: Context, is_control: bool) -> None:
    """Both shards are active, and the first changes timestamptz to timestamp. In the control, both do."""
    databases = [context.mirror_database(SETUP.replace("timestamp", "timestamptz")) for _ in range(2)]
    for database in databases if is_control else databases[:1]:
        database.execute_sql("ALTER TABLE t ALTER scanned_at TYPE timestamp USING scanned_at AT TIME ZONE 'Asia/Tokyo'")
    compare_instants(context)


run_cases("later_shard_timestamps_read_as_utc", check_new_source, check_staged_source, check_reverse_migration)
