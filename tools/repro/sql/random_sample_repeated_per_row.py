#!/usr/bin/env python3
"""An uncorrelated random sample inside a correlated subquery is drawn again for each outer row.

PostgreSQL and release 0.3.0 draw it once. --control writes the sample as a WITH query.
"""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE TABLE parcel (id int PRIMARY KEY)", "INSERT INTO parcel SELECT generate_series(1, 1000)"]
SAMPLE = "SELECT id FROM parcel ORDER BY random() LIMIT 500"


def create_case(name: str, template: str) -> Case:
    # A count of independent draws is 500 by chance in 2.5% of the runs, so each case counts three times.
    def repeat_query(sql: str) -> str:
        return " UNION ALL ".join([f"({sql})"] * 3)

    return Case(name, repeat_query(template.format(f"({SAMPLE}) sample")),
                repeat_query(f"WITH sample AS ({SAMPLE}) " + template.format("sample")))


CASES = [
    create_case("exists", "SELECT count(*) FROM parcel p WHERE EXISTS (SELECT 1 FROM {} WHERE sample.id = p.id)"),
    create_case("not_exists", "SELECT count(*) FROM parcel p WHERE NOT EXISTS (SELECT 1 FROM {} WHERE sample.id = p.id)"),
    create_case("in_within_scalar", "SELECT count((SELECT 1 FROM parcel q WHERE q.id = p.id "
                                    "AND q.id IN (SELECT id FROM {}))) FROM parcel p"),
]

run_main("random_sample_repeated_per_row", lambda: compare_cases(SETUP, CASES))
