"""Runs one migration on each shard in turn, while the mirror has a view of the migrated table."""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from case_runner import Context

SETUP = ("CREATE TABLE t (id int PRIMARY KEY, price int, cost int)", "INSERT INTO t VALUES (1, 100, 60)")
STATEMENT_INTERVAL_SECONDS = 0.7


@contextmanager
def migrate_shards(context: Context, shard_count: int, view_query: str, statements: Sequence[str],
                   earlier_statements: Sequence[str] = ()) -> Iterator[None]:
    """Create the view v after earlier_statements and before statements, and drop it after the block."""
    for _ in range(shard_count):
        context.mirror_database(*SETUP)
    if earlier_statements:
        context.check_ddl(*earlier_statements)
    context.cluster.execute(f"CREATE VIEW v AS {view_query}")
    try:
        for database in context.databases:
            for statement in statements:
                database.execute_sql(statement)
                time.sleep(STATEMENT_INTERVAL_SECONDS)
        yield
    finally:
        context.cluster.execute("DROP VIEW v")
