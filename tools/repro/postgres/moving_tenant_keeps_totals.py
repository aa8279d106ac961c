#!/usr/bin/env python3
"""The two recipes of docs/sources.md for a moving tenant keep a total that a client reads throughout. The control moves nothing."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from case_runner import Context, run_cases
from cluster import require, wait_until
from postgres_source import repeat_action

CREATE_PARCEL = "CREATE TABLE parcel (id int PRIMARY KEY, tenant_id int, amount bigint)"
INSERT_PARCELS = "INSERT INTO parcel SELECT id, id / 1000, 10 FROM generate_series({}, {}) id"
EXPECTED_TOTAL = ("2000", "20000")


@contextmanager
def check_totals(context: Context, relation_name: str) -> Iterator[None]:
    sql, totals = f"SELECT count(*), sum(amount) FROM {relation_name}", Counter()
    wait_until(lambda: context.query_mirror(sql) == [EXPECTED_TOTAL], f"the mirror has {EXPECTED_TOTAL=}")
    with context.cluster.connect() as connection, repeat_action(lambda: totals.update(connection.execute(sql).rows), 0.002):
        yield
        answer_count = totals.total()
        wait_until(lambda: totals.total() > answer_count + 1, "a query has followed the move")
    require(set(totals) == {EXPECTED_TOTAL}, f"{EXPECTED_TOTAL=} {totals=}")


def check_staged_split(context: Context, is_control: bool) -> None:
    original = context.mirror_database(CREATE_PARCEL, INSERT_PARCELS.format(0, 1999))
    halves = [context.create_database(CREATE_PARCEL, INSERT_PARCELS.format(start, start + 999)) for start in (0, 1000)]
    with check_totals(context, "parcel"):
        for half in halves:
            context.create_source(half, options="WITH (staged = true)")
        if not is_control:
            wait_until(lambda: context.cluster.execute(
                "BEGIN", *(f"ALTER SOURCE {half.name} ACTIVATE" for half in halves), f"DROP SOURCE {original.name}", "COMMIT"),
                "the staged sources replace the original")


def check_ownership_view(context: Context, is_control: bool) -> None:
    origin = context.mirror_database(CREATE_PARCEL, INSERT_PARCELS.format(0, 1999))
    destination = context.mirror_database(CREATE_PARCEL)
    directory = context.mirror_database("CREATE TABLE tenant_owner (tenant_id int PRIMARY KEY, source_name text)",
                                        f"INSERT INTO tenant_owner VALUES (0, '{origin.name}'), (1, '{origin.name}')")
    context.cluster.execute("CREATE VIEW owned_parcel AS SELECT p.* FROM parcel p "
                            "JOIN tenant_owner o ON o.tenant_id = p.tenant_id AND o.source_name = p._source")

    def wait_for_row(sql: str, value: str) -> None:
        wait_until(lambda: context.cluster.execute(sql).rows == [(value,)], f"{sql=} returns {value=}")

    with check_totals(context, "owned_parcel"):
        for _ in range(0 if is_control else 10):
            destination.execute_sql(INSERT_PARCELS.format(0, 999))
            wait_for_row(f"SELECT count(*) FROM parcel WHERE tenant_id = 0 AND _source = '{destination.name}'", "1000")
            directory.execute_sql(f"UPDATE tenant_owner SET source_name = '{destination.name}' WHERE tenant_id = 0")
            wait_for_row("SELECT source_name FROM tenant_owner WHERE tenant_id = 0", destination.name)
            origin.execute_sql("DELETE FROM parcel WHERE tenant_id = 0")
            wait_for_row("SELECT count(*) FROM parcel", "2000")
            origin, destination = destination, origin
    context.cluster.execute("DROP VIEW owned_parcel")


run_cases("moving_tenant_keeps_totals", check_staged_split, check_ownership_view)
