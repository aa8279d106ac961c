#!/usr/bin/env python3
"""After a source joins or leaves a table, the mirrored table has a name or a type that gives wrong results."""

import time

from case_runner import Context, compare_or_accept_refusal, run_cases

SETUP = "CREATE TABLE t (id int PRIMARY KEY, weight numeric); INSERT INTO t VALUES (1, 7)"


def check_timestamp_before_timestamptz(context: Context, is_control: bool) -> None:
    """The control creates the sources in the other order."""
    context.cluster.execute("CREATE TABLE t (id int PRIMARY KEY, scanned_at timestamptz)")
    for type_name in ("timestamptz", "timestamp") if is_control else ("timestamp", "timestamptz"):
        context.mirror_database(f"CREATE TABLE t (id int PRIMARY KEY, scanned_at {type_name}); INSERT INTO t VALUES (1, '2027-01-06 10:00+09')")
    compare_or_accept_refusal(context, "SET TimeZone = 'Asia/Tokyo'; SELECT scanned_at::timestamptz FROM t", timeout=4)


def check_reused_mirror_name(context: Context, is_control: bool) -> None:
    """The operator gives a table the former name of another. The control uses a new name."""
    source = context.mirror_database(SETUP, "CREATE TABLE t_v2 (LIKE t INCLUDING ALL); INSERT INTO t_v2 VALUES (2, 8)")
    name = "parcel" if is_control else "t"
    context.cluster.execute("ALTER TABLE t RENAME TO legacy", f"ALTER TABLE t_v2 RENAME TO {name}")
    context.compare_rows(f"TABLE {name}", "TABLE t_v2")
    context.cluster.execute(f"DROP SOURCE {source.name}")
    context.create_source(source)
    context.compare_rows(f"TABLE {name}", "TABLE t_v2", ddl_timeout=3)
    context.compare_rows("TABLE legacy", "TABLE t")


def check_removed_unmigrated_table(context: Context, is_control: bool) -> None:
    """RELOAD TABLE removes the rows of the last shard with the wider type. The control drops that source."""
    migrated, removed = (context.mirror_database(SETUP) for _ in range(2))
    migrated.execute_sql("ALTER TABLE t ALTER weight TYPE int")
    context.query_mirror("TABLE t")
    removed.execute_sql("DROP TABLE t")
    time.sleep(1)
    context.cluster.execute(f"DROP SOURCE {removed.name}" if is_control else f"ALTER SOURCE {removed.name} RELOAD TABLE t")
    context.databases.remove(removed)
    context.compare_rows("SELECT weight / 2 FROM t", ddl_timeout=5)


def check_dropped_migrated_source(context: Context, is_control: bool) -> None:
    """The only shard that has renamed the table is dropped. The control omits the rename."""
    _, dropped = (context.mirror_database(SETUP) for _ in range(2))
    if not is_control:
        dropped.execute_sql("ALTER TABLE t RENAME TO parcel")
    context.query_mirror("TABLE control")
    context.cluster.execute(f"DROP SOURCE {dropped.name}")
    context.databases.remove(dropped)
    context.compare_rows(timeout=5)


run_cases("source_changes_leave_wrong_definition", check_timestamp_before_timestamptz, check_reused_mirror_name,
          check_removed_unmigrated_table, check_dropped_migrated_source)
