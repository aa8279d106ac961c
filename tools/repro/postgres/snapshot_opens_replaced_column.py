#!/usr/bin/env python3
"""An earlier snapshot shows a role no column or row that its grants and policies exclude (docs/snapshots.md, docs/access-control.md).

Trigger: after a named snapshot and the start of a REPEATABLE READ transaction, two shards give the name of the column `secret` to
another column. The roles' grants and policies precede that, except in `later_grant` and `later_view`. An error is accepted.
With --control the table has one shard.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main, wait_until
from pgwire import SqlError
from postgres_source import create_postgres_context
from role_sessions import RoleConnection, get_outcome, parse_arguments, run_cases

SETUP = ("CREATE TABLE {0} (id int PRIMARY KEY, secret text, note text);"
         "INSERT INTO {0} VALUES (1, 'confidential', 'public'), (2, 'public', 'confidential')")
RENAME = "ALTER TABLE {0} DROP secret; ALTER TABLE {0} RENAME note TO secret"
MIGRATIONS = {"renamed": RENAME, "filtered": RENAME, "replaced": "ALTER TABLE {0} DROP secret, ADD secret text DEFAULT 'public'"}
POLICY_QUERY = "SELECT CASE id WHEN 1 THEN 'public' ELSE 'confidential' END FROM filtered"
# Each query may return only 'public'.
QUERIES_BY_CASE = {"grant": "SELECT secret FROM renamed WHERE id = 1",
                   "grant_in_transaction": "SELECT secret FROM renamed WHERE id = 1",
                   "policy": POLICY_QUERY,
                   "policy_in_transaction": POLICY_QUERY,
                   "later_grant": "SELECT secret FROM replaced WHERE id = 1",
                   "later_view": "TABLE later_view"}


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__, QUERIES_BY_CASE)
    with create_postgres_context(arguments.postgres_version) as context:
        cluster = context.cluster
        shards = [context.mirror_database(*map(SETUP.format, MIGRATIONS)) for _ in range(1 if arguments.control else 2)]
        port = cluster.nodes[0]["sql_port"]
        with RoleConnection(port, "livemirror", 90) as creator:
            creator.execute("CREATE USER ana; GRANT SELECT ON control, filtered TO ana; GRANT SELECT (id, note) ON renamed TO ana;"
                            "ALTER TABLE filtered ENABLE ROW LEVEL SECURITY; CREATE POLICY public_rows ON filtered USING (note = 'public')")
            creator.execute("CREATE SNAPSHOT nightly")
        readers = {name: context.cleanup.enter_context(RoleConnection(port, "ana")) for name in arguments.case}
        for name, reader in readers.items():
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE control" if name.endswith("_in_transaction")
                           else "SET snapshot_name = 'nightly'")
        for shard in shards:
            shard.execute_sql(*(migration.format(table) for table, migration in MIGRATIONS.items()))
            time.sleep(3)
        for table in MIGRATIONS:
            wait_until(lambda: context.query_mirror(f"SELECT DISTINCT secret FROM {table} WHERE id = 1", 30) == [("public",)],
                       f"{table=} has migrated")
        cluster.execute("CREATE VIEW later_view AS SELECT secret FROM renamed WHERE id = 1", "GRANT SELECT ON replaced, later_view TO ana")

        def check_case(name: str) -> str | None:
            outcome = get_outcome(readers[name], QUERIES_BY_CASE[name])
            return None if isinstance(outcome, SqlError) or set(outcome) == {("public",)} else f"expected 'public' or an error, got {outcome}"

        return run_cases(arguments.case, check_case)


run_main("snapshot_opens_replaced_column", main)
