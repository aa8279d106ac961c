#!/usr/bin/env python3
"""A select list with nested set-returning functions has PostgreSQL's rows (docs/sql.md).

With --control the inner function is in FROM.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main, start_cluster
from role_sessions import parse_arguments, run_cases

DOCUMENTS = """(VALUES ('[{"id": 1, "items": [10, 11]}, {"id": 2, "items": [20]}]'::jsonb)) t(document)"""
INNER_CALL = "jsonb_array_elements(document)"
OUTPUTS_AND_ROWS = {
    "shared_call": ("{order} ->> 'id'", [("10", "1"), ("11", "1"), ("20", "2")]),
    "window": ("sum({weight}) OVER ()", [("10", "2"), ("11", "2"), ("20", "2")]),
}


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__, OUTPUTS_AND_ROWS)
    order, weight, from_items = ("element", 1, f"{DOCUMENTS}, {INNER_CALL} element") if arguments.control else (INNER_CALL, 2, DOCUMENTS)
    with start_cluster() as cluster:

        def check_case(name: str) -> str | None:
            template, expected_rows = OUTPUTS_AND_ROWS[name]
            outputs = [template.format(order=order, weight=weight), f"jsonb_array_elements({order} -> 'items')"]
            # The result depended on the order of the outputs.
            forward_rows = sorted((row[::-1] for row in cluster.execute(f"SELECT {', '.join(outputs)} FROM {from_items}").rows), key=str)
            reverse_rows = sorted(cluster.execute(f"SELECT {', '.join(outputs[::-1])} FROM {from_items}").rows, key=str)
            return None if forward_rows == reverse_rows == expected_rows else f"{expected_rows=}, got {forward_rows} and {reverse_rows}"

        return run_cases(arguments.case, check_case)


run_main("nested_functions_are_paired_wrongly", main)
