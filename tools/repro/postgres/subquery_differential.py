#!/usr/bin/env python3
"""Compares subqueries that can fail with PostgreSQL, in many positions and over many outer relations. The control has no subquery."""

import itertools
import random

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError

QUERY_COUNT = 2500
OUTER_RELATIONS = (
    "a o", "(SELECT * FROM a ORDER BY id LIMIT 9) o", "(SELECT min(id) id, x, max(y) y FROM a GROUP BY x) o",
    "(SELECT * FROM a UNION ALL SELECT * FROM b) o", "(SELECT * FROM a EXCEPT SELECT * FROM b) o", "c o",
    "(SELECT a.id, b.x, a.y FROM a LEFT JOIN b ON a.id = b.id + 5) o", "(SELECT a.id, b.x, a.y FROM a FULL JOIN b ON a.id = b.id + 5) o",
    "(VALUES (1, 1, 2), (2, NULL, 0), (3, 4, NULL)) o (id, x, y)", "(SELECT id, (rank() OVER (ORDER BY x))::int x, y FROM a) o",
    "(SELECT count(*)::int id, x, y FROM a GROUP BY ROLLUP (x, y)) o", "a o JOIN b p ON o.id = p.id", "r o",
    "(SELECT DISTINCT ON (x) * FROM a ORDER BY x, id) o", "(SELECT id, 2 x, y + 1 y FROM a WHERE id = 4) o",
    "(SELECT id, generate_series(0, x) x, y FROM a) o")
SUBQUERIES = (
    "SELECT sum(i.y + 1) FROM b i WHERE i.x = o.x", "SELECT count(*) + 1 FROM b i WHERE i.x = o.x + 1",
    "SELECT count(i.y * 2) FROM b i WHERE i.x < o.x", "SELECT max(i.y * 2) FROM b i WHERE i.x IS NOT DISTINCT FROM o.x",
    "SELECT i.y + 1 FROM b i WHERE i.x = o.x ORDER BY i.id LIMIT 1", "SELECT i.y + o.y FROM b i WHERE i.id = o.id",
    "SELECT max(y + 1) FROM b", "SELECT sum(i.y + 1) FROM c i WHERE i.x = o.x AND i.id >= o.id",
    "SELECT min(i.y + 1) FROM b i WHERE i.x = o.x OR i.y = o.y", "SELECT count(*) FROM b i WHERE i.x + 1 = o.x AND o.y > 1",
    "SELECT sum((SELECT count(j.y + 1) FROM a j WHERE j.x = i.y)) FROM b i WHERE i.x = o.x",
    "SELECT sum((SELECT count(j.y + 1) FROM a j WHERE j.x = o.y AND j.y = i.y)) FROM b i WHERE i.x = o.x",
    "SELECT max(w) FROM (SELECT x, sum(y + 1) OVER (PARTITION BY y) w FROM b) i WHERE i.x = o.x",
    "SELECT max(w) FROM (SELECT x, sum(y + 1) w FROM b GROUP BY ROLLUP (x)) i WHERE i.x IS NOT DISTINCT FROM o.x",
    "SELECT max(w) FROM (SELECT x, sum(y + 1) w FROM b GROUP BY ROLLUP (x)) i WHERE coalesce(i.x, 1) = o.x",
    "SELECT count(*) FROM b i LEFT JOIN a j ON j.id = i.id + 9 WHERE coalesce(j.x, 1) = o.x",
    "SELECT sum(y) FROM (SELECT x, y + 1 y FROM a UNION SELECT x, y * 2 FROM b) i WHERE i.x = o.x",
    "SELECT sum(y + 1) FROM (SELECT DISTINCT ON (y) x, y FROM b ORDER BY y, id + 1) i WHERE i.x = o.x",
    "SELECT sum(y + 1) FROM (SELECT * FROM b ORDER BY -id LIMIT 7) i WHERE i.x = o.x",
    "SELECT (array_agg(y + 1))[1] FROM (SELECT * FROM b WHERE b.x = o.x ORDER BY id DESC) i",
    "SELECT (ARRAY(SELECT y + 1 FROM b WHERE b.x = o.x ORDER BY id DESC))[1]",
    "SELECT count(*) FROM b i WHERE i.x = o.x HAVING sum(i.y + 1) > o.y", "SELECT o.x + 1",
    "SELECT sum(g + 1) FROM generate_series(1, o.x) g", "SELECT sum(i.y + 1) FROM r i WHERE i.x = o.x",
    "WITH m AS MATERIALIZED (SELECT x, y + 1 y FROM b) SELECT sum(y) FROM m WHERE m.x = o.x")
USES = ("({0})", "CASE WHEN o.y > 1 THEN ({0}) ELSE ({1}) END", "coalesce(o.y, ({0}), ({1}))", "(o.y IN ({0}))::int",
        "(o.id > 9 OR o.y NOT IN ({0}))::int", "(o.id > 3 AND EXISTS ({0}))::int", "CASE WHEN ({0}) > 2 THEN ({1}) END",
        "CASE WHEN o.y > 1 THEN ({0}) END + coalesce(({0}), 0)", "CASE WHEN o.y > 1 THEN ({0}) ELSE -({0}) END",
        "(o.x IS NULL OR (o.y, o.x) IN (SELECT ({0}), 1))::int", "(o.id < 5 OR o.y > ALL ({0}))::int")
POSITIONS = ("SELECT o.id, {1} FROM {0}", "SELECT o.id FROM {0} WHERE o.id > 2 AND {1} > 0", "SELECT {1}, count(*) FROM {0} GROUP BY 1",
             "SELECT sum({1}) FILTER (WHERE o.id > 4), max({1}) FROM {0}", "SELECT o.id, q.id FROM {0} LEFT JOIN b q ON q.id = o.id AND {1} > 0",
             "SELECT o.id, sum({1}) OVER (PARTITION BY o.x) FROM {0}", "SELECT z.id, (SELECT sum({1}) FROM {0} WHERE o.y = z.y) FROM b z",
             "SELECT o.id, l.v FROM {0}, LATERAL (SELECT {1} v) l")
PREFIX = ("WITH RECURSIVE c AS MATERIALIZED (SELECT * FROM a WHERE id < 15), "
          "r (id, x, y) AS (SELECT 1, 1, 1 UNION ALL SELECT id + 1, id % 3, id % 4 FROM r WHERE id < 8) ")


def check_answers(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE a (id int PRIMARY KEY, x int, y int)", "CREATE TABLE b (LIKE a INCLUDING ALL)",
                            "INSERT INTO a SELECT n, nullif(n % 6, 5), nullif(n % 5, 3) FROM generate_series(1, 20) n",
                            "INSERT INTO b SELECT n, nullif(n % 8, 2), nullif(n % 7, 4) FROM generate_series(1, 25) n")
    generator = random.Random(1)
    failure_count = 0
    with context.source.open_connection() as connection:
        for position, relation, use in generator.choices(list(itertools.product(POSITIONS, OUTER_RELATIONS, USES)), k=QUERY_COUNT):
            sql = position.format(relation, "o.x" if is_control else use.format(*generator.sample(SUBQUERIES, 2)))
            expected_rows = sorted(connection.execute(PREFIX + sql).rows, key=repr)
            try:
                actual = sorted(context.cluster.execute("SET statement_timeout = '10s'", PREFIX + sql).rows, key=repr)
            except SqlError as error:
                actual = error
            if actual != expected_rows:
                failure_count += 1
                print(f"{sql}\n  actual={str(actual)[:200]}\n  expected={str(expected_rows)[:200]}", flush=True)
    require(not failure_count, f"{failure_count} of {QUERY_COUNT} queries differ")


def check_similar_keys(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, x int, y int)",
                            "INSERT INTO t SELECT n, n % 3, n % 5 FROM generate_series(1, 20) n")
    pairs = [(template.format("x"), template.format("y")) for template in (("{}",) if is_control else (
        "(SELECT {} FROM t WHERE id = 4)", "(SELECT {} FROM t WHERE id = o.id)", "o.id IN (SELECT {} FROM t)",
        "ARRAY(SELECT {} FROM t ORDER BY id)", "(SELECT o.{})", "(SELECT {} FROM (SELECT min(id) x, max(id) y FROM t) s)",
        "(SELECT {} FROM (VALUES (1, 2)) s (x, y))", "EXISTS (SELECT FROM t WHERE {} = o.id)"))]
    context.compare_queries(*(template.format(*pair) for pair in pairs for template in (
        "SELECT {0}, {1}, count(*) FROM t o GROUP BY 1, 2", "SELECT {0}, {1}, count(*) FROM t o GROUP BY ROLLUP (1, 2)",
        "SELECT DISTINCT {0}, {1} FROM t o", "SELECT {0}, id FROM t o ORDER BY {1}, id")), *(
        template.format("CASE WHEN random() < 2 THEN (SELECT sum(y + 1) FROM t WHERE x = o.x) END") for template in (
            "SELECT x, {} FROM t o GROUP BY x", "SELECT {}, count(*) FROM t o GROUP BY 1", "SELECT sum({}) FROM t o",
            "SELECT {0}, count(*) FROM t o GROUP BY {0}", "SELECT DISTINCT {0} FROM t o ORDER BY {0}",
            "SELECT x FROM t o GROUP BY x HAVING {} > 0", "SELECT sum({}) OVER () FROM t o", "SELECT generate_series(1, 2), {} FROM t o")),
        "SELECT x, CASE WHEN count(*) > 6 THEN (SELECT sum(y + 1) FROM t WHERE x = o.x) END FROM t o GROUP BY x",
        "SELECT x, CASE WHEN grouping(x) = 0 THEN (SELECT sum(y + 1) FROM t WHERE x = o.x) END FROM t o GROUP BY ROLLUP (x)",
        "SELECT CASE WHEN rank() OVER (ORDER BY id) > 6 THEN (SELECT sum(y + 1) FROM t WHERE x = o.x) END FROM t o ORDER BY id",
        "SELECT CASE WHEN x > 0 THEN sum((SELECT sum(y + 1) FROM t WHERE x = o.x)) OVER () END FROM t o",
        "SELECT CASE WHEN count(*) > 0 THEN sum((SELECT sum(y + 1) FROM t WHERE x = o.x)) END FROM t o")


run_cases("subquery_differential", check_answers, check_similar_keys)
