#!/usr/bin/env python3
"""In the condition of an outer join, some guards do not keep a subquery from failing. --control uses an inner join."""

from query_cases import Case, compare_cases
from cluster import run_main

SETUP = ["CREATE TABLE depot (id int PRIMARY KEY)", "INSERT INTO depot VALUES (0), (1)"]
QUERY = "SELECT count(*) FROM depot l {} JOIN depot r ON l.id = r.id AND CASE WHEN {} THEN EXISTS (SELECT FROM depot WHERE id = 1 / l.id) END"
CASES = [Case(name, QUERY.format(join_type, guard), QUERY.format("INNER", guard))
         for name, join_type, guard in (("volatile_guard", "LEFT", "l.id > random()"), ("guard_on_other_input", "FULL", "r.id > 0"))]

run_main("outer_join_guard_is_ignored", lambda: compare_cases(SETUP, CASES))
