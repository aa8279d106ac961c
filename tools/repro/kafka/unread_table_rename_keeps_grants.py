#!/usr/bin/env python3
"""P327: while Debezium is stopped, MySQL gives the name of a granted table to a confidential one. A new snapshot opens its rows to the grantee.

In the case `read_swap`, the source does read the statement. Each grantee must be refused, or read only its former rows.
`--control` lets the source read each rename, as a statement of its own, before the snapshot.
"""

import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require, run_main
from debezium_source import EQUAL, REFUSED, WRONG, Case, Outcome, parse_options, print_outcome, start_servers, summarize_outcomes
from pgwire import SqlError

SWAP_SQL = "RENAME TABLE {t} TO {t}_spare, {t}_draft TO {t}, {t}_spare TO {t}_draft"
STATEMENTS_BY_NAME = {
    "archived": "RENAME TABLE {t} TO {t}_former, {t}_draft TO {t}",
    "replaced": "DROP TABLE {t}; RENAME TABLE {t}_draft TO {t}",
    "swapped": SWAP_SQL,
    "read_swap": SWAP_SQL,
}


def rename_tables(case: Case, names: list[str]) -> None:
    for name in names:
        sql = STATEMENTS_BY_NAME[name].format(t=name)
        case.execute_sql(*(sql if case.has_trigger else sql.replace(", ", "; RENAME TABLE ")).split("; "))


def read_as_grantee(case: Case, name: str) -> Outcome:
    try:
        rows = case.cluster.execute("SET ROLE reader", f"SELECT terms FROM {name}").rows
    except SqlError as error:
        require(error.sqlstate in ("42501", "55000"), f"table={name}: {error}")
        return Outcome(REFUSED, str(error))
    return Outcome(WRONG if ("confidential",) in rows else EQUAL, f"the role reads {rows=}")


def main() -> tuple[bool, str]:
    with start_servers(worker_settings={"offset.flush.interval.ms": 1000}) as (cluster, kafka), ExitStack() as cleanup:
        case = Case("shop", cluster, kafka, cleanup, not options.control)
        case.create_mysql(*(sql for name in options.case for suffix, column_sql, terms in (("", "", "public"), ("_draft", ", margin int", "confidential"))
                            for sql in (f"CREATE TABLE {name}{suffix} ({name}_id int PRIMARY KEY, terms text{column_sql})",
                                        f"INSERT INTO {name}{suffix} ({name}_id, terms) VALUES (1, '{terms}')")))
        case.start_mirroring()
        cluster.execute("CREATE ROLE reader", f"GRANT SELECT ON {', '.join(options.case)} TO reader")
        read_names = [name for name in options.case if name == "read_swap" or not case.has_trigger]
        rename_tables(case, read_names)
        case.wait_for_watermark(get_micros() + 1_000_000)
        case.stop_connector()
        rename_tables(case, [name for name in options.case if name not in read_names])
        case.take_new_snapshot()
        require(not (error := case.wait_for_watermark(get_micros() + 3_000_000)), f"the source has stopped: {error}")
        outcomes = {name: print_outcome(name, read_as_grantee(case, name)) for name in options.case}
    return summarize_outcomes(outcomes, (EQUAL, REFUSED))


options = parse_options(list(STATEMENTS_BY_NAME))
run_main("unread_table_rename_keeps_grants", main)
