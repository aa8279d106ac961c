#!/usr/bin/env python3
"""Compares random outer joins, with guarded subqueries in ON and over views that filter rows, with PostgreSQL's results.

REPRO_SEED selects the queries. SQLSTATE 0A000 is counted, and is no failure. The control has only inner joins.
"""

import itertools
import os
import random
import time
from collections import Counter

from case_runner import Context, run_cases
from cluster import require, shorten_text
from pgwire import SqlError

DURATION_SECONDS = 50
VIEWS = ("CREATE VIEW v AS SELECT * FROM a WHERE id % 3 <> 0",
         "CREATE VIEW w AS SELECT a.id, b.k, a.x FROM a LEFT JOIN b ON a.k = b.k AND (a.x > 1 OR b.x IN (SELECT x FROM c WHERE id < 3))")


class QueryGenerator:
    def __init__(self, is_control: bool) -> None:
        self.alias_numbers = itertools.count()
        self.join_types = ["INNER"] if is_control else ["LEFT", "LEFT", "LEFT", "RIGHT", "FULL", "INNER"]
        self.relation_names = list("aabbccvw")

    def allocate_alias(self) -> str:
        return f"r{next(self.alias_numbers)}"

    def choose_column(self, aliases: list[str]) -> str:
        return f"{random.choice(aliases)}.{random.choice(('id', 'k', 'x'))}"

    def generate_comparison(self, aliases: list[str]) -> str:
        column = self.choose_column(aliases)
        return random.choice((f"{column} > {random.randrange(4)}", f"{column} = {random.randrange(4)}", f"{column} IS NULL",
                              f"{column} <= {self.choose_column(aliases)}", f"coalesce({column}, 0) < 2", f"{column} + random() < 2"))

    def generate_subquery(self, aliases: list[str]) -> str:
        alias, column = self.allocate_alias(), self.choose_column(aliases)
        operand = random.choice((self.choose_column(aliases), self.choose_column(aliases), "2"))
        rows = f"FROM {random.choice(self.relation_names)} {alias} WHERE {alias}"
        matches = f"{rows}.k {random.choice('==<')} {operand}"
        return random.choice((f"EXISTS (SELECT {matches})", f"NOT EXISTS (SELECT {matches})", f"{column} IN (SELECT {alias}.x {matches})",
                              f"{column} NOT IN (SELECT {alias}.x {matches})", f"{column} >= (SELECT count(*) {matches})",
                              f"{column} >= (SELECT {alias}.x FROM v {alias} WHERE {alias}.id = {operand})",
                              f"1 < (SELECT max(6 / {alias}.id) {matches})"))

    def generate_guarded(self, aliases: list[str]) -> str:
        guard, subquery = self.generate_comparison(aliases), self.generate_subquery(aliases)
        return random.choice((f"({guard} OR {subquery})", f"({guard} AND {subquery} OR {self.generate_subquery(aliases)})", guard, subquery,
                              f"CASE WHEN {guard} THEN {subquery} ELSE {self.generate_comparison(aliases)} END"))

    def generate_from(self, depth: int, outer_aliases: list[str]) -> tuple[str, list[str]]:
        if depth == 0:
            alias, name = self.allocate_alias(), random.choice(self.relation_names)
            relation = random.choice([name] * 8 + [f"(SELECT id, 1 AS k, coalesce(x, 0) AS x FROM {name})", f"(SELECT id, k, k AS x FROM {name})",
                                                   f"(SELECT min(id) AS id, k, max(x) AS x FROM {name} GROUP BY k)",
                                                   "(SELECT 1 AS id, 2 AS k, 2 AS x)", f"(TABLE {name} UNION ALL TABLE c)"])
            return f"{relation} {alias}", [alias]
        left, left_aliases = self.generate_from(random.randrange(depth), outer_aliases)
        right, right_aliases = self.generate_from(random.randrange(depth), outer_aliases)
        join_type = random.choice(self.join_types)
        condition = self.generate_guarded(left_aliases + right_aliases + outer_aliases)
        if join_type == "FULL" or random.random() < 0.8:
            condition = f"{self.choose_column(left_aliases)} = {self.choose_column(right_aliases)} AND {condition}"
        return f"({left} {join_type} JOIN {right} ON {condition})", left_aliases + right_aliases

    def generate_select(self, outer_aliases: list[str]) -> str:
        relation, aliases = self.generate_from(random.choice((1, 1, 2)), outer_aliases)
        visible = aliases + outer_aliases
        condition = random.choice(("true", "true", self.generate_comparison(visible), self.generate_guarded(visible),
                                   f"{self.choose_column(aliases)} = {self.choose_column(outer_aliases or aliases)}"))
        items = ", ".join(f"{self.choose_column(aliases)} AS {name}" for name in ("id", "k", "x"))
        return f"SELECT {random.choice(('', '', 'DISTINCT '))}{items} FROM {relation} WHERE {condition}"

    def generate_query(self) -> str:
        plain, correlated = self.generate_select([]), self.generate_select(["o"])
        return random.choice((plain, plain, plain, f"SELECT k, count(*) FROM ({plain}) s GROUP BY k", f"{plain} ORDER BY 1, 2, 3 LIMIT 4",
                              f"WITH s AS NOT MATERIALIZED ({plain}) SELECT * FROM s JOIN s t USING (k) WHERE s.x > 0",
                              f"SELECT id, (SELECT count(x) FROM ({correlated}) s) FROM c o", f"SELECT id FROM c o WHERE EXISTS ({correlated})",
                              f"SELECT * FROM c o LEFT JOIN LATERAL ({correlated}) s ON true"))


def check_queries(context: Context, is_control: bool) -> None:
    random.seed(int(os.environ.get("REPRO_SEED", "1")))
    values = ("NULL", 0, 1, 1, 2, 2, 3, 4)
    source = context.mirror_database(*(f"CREATE TABLE {name} (id int PRIMARY KEY, k int, x int); INSERT INTO {name} VALUES "
                                       + ", ".join(f"({key}, {random.choice(values)}, {random.choice(values)})" for key in range(1, 8))
                                       for name in "abc"), *VIEWS)
    context.compare_queries(*(f"TABLE {name}" for name in "abc"))
    context.cluster.execute(*VIEWS)
    verdict_counts: Counter[str] = Counter()
    differences: dict[str, list[str]] = {}
    deadline = time.monotonic() + DURATION_SECONDS
    with source.open_connection() as reference, context.cluster.connect(options="-c statement_timeout=10s") as mirror:
        while time.monotonic() < deadline:
            query = QueryGenerator(is_control).generate_query()
            try:
                expected_rows = Counter(reference.execute(query).rows)
            except SqlError:
                continue
            try:
                actual_rows = Counter(mirror.execute(query).rows)
                verdict = "equal" if actual_rows == expected_rows else "wrong"
                detail = f"only_source={expected_rows - actual_rows} only_mirror={actual_rows - expected_rows}"
            except SqlError as error:
                verdict, detail = error.sqlstate, error.message
            verdict_counts[verdict] += 1
            if verdict != "equal":
                differences.setdefault(verdict if verdict == "wrong" else f"{verdict} {detail[:25]}", []).append(f"{query}: {shorten_text(detail, 200)}")
    context.cluster.execute("DROP VIEW v, w")
    for verdict, examples in differences.items():
        for example in sorted(examples, key=len)[:4]:
            print(verdict, example)
    context.notes.append(str(verdict_counts))
    require(set(verdict_counts) <= {"equal", "0A000"}, f"{verdict_counts=}")


run_cases("random_outer_joins", check_queries)
