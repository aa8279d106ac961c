#!/usr/bin/env python3
"""A view is a security barrier, whichever sources its reader selects (docs/access-control.md).

Trigger: a role that can read only views adds a staged source to snapshot_sources. That source is the replacement of the active one, so it
has the same rows, and one more consent. The views then show rows of the active source that they hide otherwise. An error is accepted.
With --control the role selects only the active source.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main, start_cluster
from pgwire import SqlError
from role_sessions import PushedSource, RoleConnection, get_outcome, parse_arguments, run_cases

QUERIES_BY_VIEW = {"large_team": "SELECT team, avg(salary)::int AS salary FROM employee GROUP BY team HAVING count(*) > 1",
                   "consenting": "SELECT team, salary FROM employee WHERE _source = 'shard_1' AND id IN (SELECT id FROM consent)"}
EMPLOYEES = [{"id": 1, "team": "sales", "salary": 50}, {"id": 2, "team": "sales", "salary": 50}, {"id": 3, "team": "board", "salary": 900}]


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__, QUERIES_BY_VIEW)
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE employee (id int PRIMARY KEY, team text, salary int)", "CREATE TABLE consent (id int PRIMARY KEY)",
                        "CREATE SOURCE shard_1", "CREATE SOURCE replacement WITH (staged = true)", "CREATE USER ana",
                        *(f"CREATE VIEW {name} AS {query}; GRANT SELECT ON {name} TO ana" for name, query in QUERIES_BY_VIEW.items()))
        for name, consent_ids in (("shard_1", (1,)), ("replacement", (1, 3))):
            source = PushedSource(cluster.open_ingest(name))
            source.insert_rows("employee", EMPLOYEES)
            timestamp = source.insert_rows("consent", [{"id": consent_id} for consent_id in consent_ids])
        cluster.query_at(timestamp, "SET snapshot_sources = 'shard_1,replacement'", "TABLE consent")

        def check_case(name: str) -> str | None:
            with RoleConnection(cluster.nodes[0]["sql_port"], "ana") as reader:
                reader.execute(f"SET snapshot_sources = '{'shard_1' if arguments.control else 'shard_1,replacement'}'")
                outcome = get_outcome(reader, f"TABLE {name}")
            is_refused = isinstance(outcome, SqlError) and not arguments.control
            return None if is_refused or outcome == [("sales", "50")] else f"expected only the team sales or an error, got {outcome}"

        return run_cases(arguments.case, check_case)


run_main("staged_source_disables_view_filter", main)
