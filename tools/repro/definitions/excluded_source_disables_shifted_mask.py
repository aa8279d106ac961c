#!/usr/bin/env python3
"""A view's mask holds whichever sources its reader leaves out (docs/access-control.md).

Trigger: a view hides a sum by a threshold, by a factor or a divisor that cancels out, or by the overflow of a format. A role that can read only the view
leaves out each of two sources, and compares the results with the masked one. An error is accepted. With --control the role leaves out no source.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main, start_cluster
from pgwire import SqlError
from role_sessions import PushedSource, RoleConnection, get_outcome, parse_arguments, run_cases

MASKS_BY_VIEW = {
    "sign_test": "CASE WHEN sum(salary) - 100 < 0 THEN sum(salary) END",
    "negated_limit": "-greatest(-sum(salary), -100)",
    "guard": "round(sum(salary) / greatest(sum(salary * 0.01), 1))",
    "added_guard": "sum(salary) / (1 + 1000 * count(*) FILTER (WHERE consent < 0))",
    "cancellation": "sum(salary) * sum(CASE WHEN consent > 0 THEN 1 ELSE -1 END)",
    "overflow": "to_char(sum(salary), '99')",
    "stored_cancellation": "sum(salary) / nullif(sum(consent), 0)",
}
ROWS_BY_SOURCE = {"shard_1": {"salary": 60, "consent": 1}, "shard_2": {"salary": 61, "consent": -1}}


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__, MASKS_BY_VIEW)
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE employee (salary int PRIMARY KEY, consent int)", "CREATE USER ana", *(f"CREATE SOURCE {name}" for name in ROWS_BY_SOURCE),
                        *(f"CREATE VIEW {name} AS SELECT {mask} AS total FROM employee; GRANT SELECT ON {name} TO ana"
                          for name, mask in MASKS_BY_VIEW.items()))
        for name, row in ROWS_BY_SOURCE.items():
            timestamp = PushedSource(cluster.open_ingest(name)).insert_rows("employee", [row])
        cluster.query_at(timestamp, "TABLE employee")

        def check_case(view_name: str) -> str | None:
            outcomes = []
            with RoleConnection(cluster.nodes[0]["sql_port"], "ana") as reader:
                masked_rows = reader.execute(f"TABLE {view_name}").rows
                require(masked_rows in ([(None,)], [("100",)], [("0",)], [(" ##",)]), f"the view shows {masked_rows=}")
                for name in ROWS_BY_SOURCE:
                    reader.execute(f"SET excluded_sources = '{'' if arguments.control else name}'")
                    outcomes.append(get_outcome(reader, f"TABLE {view_name}"))
            is_masked = all(outcome == masked_rows or (isinstance(outcome, SqlError) and not arguments.control) for outcome in outcomes)
            return None if is_masked else f"expected the mask or an error, got {outcomes}"

        return run_cases(arguments.case, check_case)


run_main("excluded_source_disables_shifted_mask", main)
