"""A set of tables of one width, with the rows that a source writes to them."""

from dataclasses import dataclass

import stress_support  # noqa: F401 (it extends sys.path)
from cluster import Record
from fault_cluster import FaultCluster, create_insert

TABLES_PER_STATEMENT = 100


@dataclass(frozen=True)
class TableSet:
    """Odd columns are text, and even ones bigint. Rows have values in the first filled_column_count columns."""

    prefix: str
    table_count: int
    column_count: int
    filled_column_count: int

    def list_names(self) -> list[str]:
        return [f"{self.prefix}_{index}" for index in range(self.table_count)]

    def create_tables(self, cluster: FaultCluster) -> None:
        columns = ", ".join(f"column_{index} {'text' if index % 2 else 'bigint'}" for index in range(1, self.column_count))
        self.execute_for_each(cluster, f"CREATE TABLE {{}} (id bigint PRIMARY KEY, {columns});")

    def drop_tables(self, cluster: FaultCluster) -> None:
        self.execute_for_each(cluster, "DROP TABLE {};")

    def execute_for_each(self, cluster: FaultCluster, template: str) -> None:
        names = self.list_names()
        with cluster.open_connection(1, 300) as connection:
            connection.execute("SET statement_timeout = '240s'")
            for start in range(0, len(names), TABLES_PER_STATEMENT):
                connection.execute("".join(map(template.format, names[start:start + TABLES_PER_STATEMENT])))

    def create_row(self, row_id: int) -> Record:
        return {"id": row_id, **{f"column_{index}": f"x{row_id}" if index % 2 else row_id * index
                                 for index in range(1, self.filled_column_count)}}

    def create_inserts(self, row_id: int) -> list[Record]:
        row = self.create_row(row_id)
        return [create_insert(name, **row) for name in self.list_names()]

    def find_mismatch(self, cluster: FaultCluster, timestamp: int, row_counts: dict[str, int]) -> str | None:
        """Compare every value of every table. Each source in row_counts has written the ids from 1 to its count."""
        padding = (None,) * (self.column_count - self.filled_column_count)
        expected = sorted((source, *map(str, self.create_row(row_id).values()), *padding)
                          for source, row_count in row_counts.items() for row_id in range(1, row_count + 1))
        with cluster.open_connection(1, 300) as connection:
            connection.execute(f"SET statement_timeout = '240s'; SET min_snapshot_timestamp = '{timestamp}'")
            for name in self.list_names():
                actual = sorted(connection.execute(f"SELECT _source, * FROM {name}").rows)
                if actual != expected:
                    return f"table={name} has {len(actual)} rows that differ from the {len(expected)} expected ones"
        return None
