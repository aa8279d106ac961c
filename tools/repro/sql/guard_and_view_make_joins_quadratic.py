#!/usr/bin/env python3
"""A guarded row IN, and LIKE on a view of a join, take quadratic time. Release 0.3.0 answers both.

--control removes the guard, and replaces the view with its query.
"""

from query_cases import Case, compare_cases
from cluster import run_main

SETUP = ["CREATE TABLE orders (id int PRIMARY KEY, customer_id int, placed timestamptz, code text)",
         "INSERT INTO orders SELECT i, i % 20, to_timestamp(i * 60), 'o' || i FROM generate_series(1, 300000) i",
         "CREATE TABLE parcel (id int PRIMARY KEY, order_id int, shipped timestamptz)",
         "INSERT INTO parcel SELECT id, id, placed FROM orders"]
TIMEOUT = "SET statement_timeout = '15s'"
ROW_IN = ("SELECT sum(CASE WHEN {} (id, placed::date) IN (SELECT order_id, shipped::date FROM parcel WHERE id <= 100000) THEN 1 END) "
          "FROM orders")
PAIRS = "SELECT a.code, b.id FROM orders a JOIN orders b USING (customer_id)"
CASES = [
    Case("guarded_row_in", [TIMEOUT, ROW_IN.format("customer_id < 2 AND")], [TIMEOUT, ROW_IN.format("")]),
    Case("like_on_view", [TIMEOUT, f"CREATE VIEW pairs AS {PAIRS}", "SELECT count(*) FROM pairs WHERE code LIKE 'o77777%'"],
         [TIMEOUT, f"SELECT count(*) FROM ({PAIRS}) pairs WHERE code LIKE 'o77777%'"]),
]

run_main("guard_and_view_make_joins_quadratic", lambda: compare_cases(SETUP, CASES))
