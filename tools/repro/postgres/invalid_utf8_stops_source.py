#!/usr/bin/env python3
"""One invalid byte in a UTF-8 database stops the whole source, also after the row is corrected.

Such values come from old servers through pg_upgrade, from extensions and from corruption. The script writes one through a
binary cast. The control has the same byte in a SQL_ASCII database, where only its table fails until the row is corrected.
"""

import time

from case_runner import Context, run_cases


def check_streamed_value(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE CAST (bytea AS text) WITHOUT FUNCTION", "CREATE TABLE note (id int PRIMARY KEY, body text)",
                            "CREATE TABLE t (id int PRIMARY KEY)",
                            options="ENCODING SQL_ASCII LOCALE_PROVIDER libc LOCALE 'C'" if is_control else "")
    context.execute_sql(r"INSERT INTO note VALUES (1, '\x41ff'::bytea::text)")
    time.sleep(1)
    context.execute_sql("UPDATE note SET body = 'corrected'", "INSERT INTO t VALUES (1)")
    context.compare_rows(timeout=30)
    context.compare_rows("SELECT * FROM note", timeout=30)


run_cases("invalid_utf8_stops_source", check_streamed_value)
