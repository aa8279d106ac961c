#!/usr/bin/env python3
"""KAFKA31: the heartbeat counts a new partition of a large table, and the source counts its own rows within that partition's constraint.

The cases whose names end in `truncated` must not be wrong, and the others must be equal.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import Case, Outcome, run_cases

QUERY_CHANGES = {"= 32768;": "= -1;", "ELSIF member.file = 0 THEN": "ELSIF member.is_silent AND member.file = member.id THEN due = due || member.id; ELSIF member.file = 0 THEN",
                 "$2) FROM %s', table_oid": "$2, $3) FROM %s', table_oid", "USING key_names, is_copied;": "USING key_names, is_copied, pg_get_partition_constraintdef(table_oid);"}


def compare_after(case: Case, column_sql: str, strategy: str, old_bound: str, old_value: str, new_bound: str, new_value: str) -> Outcome:
    name = case.name
    case.create_postgres(f"CREATE TABLE {name} ({name}_id {column_sql} PRIMARY KEY) PARTITION BY {strategy} ({name}_id); "
                         f"CREATE TABLE {name}_1 PARTITION OF {name} FOR VALUES {old_bound}; INSERT INTO {name} VALUES ({old_value}); ANALYZE {name}",
                         publication="ALL TABLES WITH (publish_via_partition_root)")
    query = case.settings["heartbeat.action.query"]
    for old_text, new_text in QUERY_CHANGES.items():
        assert old_text in query
        query = query.replace(old_text, new_text)
    case.start_mirroring({"heartbeat.action.query": query})
    case.execute_sql(f"CREATE TABLE {name}_2 PARTITION OF {name} FOR VALUES {new_bound}; INSERT INTO {name} VALUES ({new_value})"
                     + f"; TRUNCATE {name}_2" * name.endswith("truncated"))
    return case.compare_rows(f"SELECT * FROM {name}")


def check_range(case: Case) -> Outcome:
    return compare_after(case, "int", "RANGE", "FROM (0) TO (10)", "1", "FROM (10) TO (20)", "11")


def check_range_truncated(case: Case) -> Outcome:
    return check_range(case)


def check_hash_truncated(case: Case) -> Outcome:
    return compare_after(case, "int", "HASH", "WITH (modulus 2, remainder 0)", "1", "WITH (modulus 2, remainder 1)", "3")


def check_collated(case: Case) -> Outcome:
    return compare_after(case, 'text COLLATE "en-x-icu"', "RANGE", "FROM ('m') TO (MAXVALUE)", "'Z'", "FROM (MINVALUE) TO ('m')", "'b'")


run_cases("new_partition_is_counted", [check_range, check_range_truncated, check_hash_truncated, check_collated])
