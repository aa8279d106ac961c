#!/usr/bin/env python3
"""A view's mask holds whichever sources its reader leaves out (docs/access-control.md).

Trigger: a view hides a sum of 100 or more by a sign test on a difference, or by greatest() on its negation. A role that can read only the view
leaves out each of two sources, and adds the results. An error is accepted. With --control the role leaves out no source.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main, start_cluster
from pgwire import SqlError
from role_sessions import PushedSource, RoleConnection, get_outcome, parse_arguments, run_cases

MASKS_BY_VIEW = {"sign_test": "CASE WHEN sum(salary) - 100 < 0 THEN sum(salary) END", "negated_limit": "-greatest(-sum(salary), -100)"}
SALARIES_BY_SOURCE = {"shard_1": 60, "shard_2": 61}


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__, MASKS_BY_VIEW)
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE employee (salary int PRIMARY KEY)", "CREATE USER ana", *(f"CREATE SOURCE {name}" for name in SALARIES_BY_SOURCE),
                        *(f"CREATE VIEW {name} AS SELECT {mask} AS total FROM employee; GRANT SELECT ON {name} TO ana"
                          for name, mask in MASKS_BY_VIEW.items()))
        for name, salary in SALARIES_BY_SOURCE.items():
            timestamp = PushedSource(cluster.open_ingest(name)).insert_rows("employee", [{"salary": salary}])
        cluster.query_at(timestamp, "TABLE employee")

        def check_case(view_name: str) -> str | None:
            outcomes = []
            with RoleConnection(cluster.nodes[0]["sql_port"], "ana") as reader:
                for name in SALARIES_BY_SOURCE:
                    reader.execute(f"SET excluded_sources = '{'' if arguments.control else name}'")
                    outcomes.append(get_outcome(reader, f"TABLE {view_name}"))
            is_masked = all(outcome in ([(None,)], [("100",)]) or (isinstance(outcome, SqlError) and not arguments.control) for outcome in outcomes)
            return None if is_masked else f"expected the mask or an error, got {outcomes}"

        return run_cases(arguments.case, check_case)


run_main("excluded_source_disables_shifted_mask", main)
