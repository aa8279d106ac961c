"""Each query's SQL, and its expected rows for one source. The first column of every result is the source."""

from collections import defaultdict
from typing import Callable, NamedTuple

from change_generator import STATUSES
from model import compute_row_checksum, get_account_values

ACCOUNT_COLUMNS = "account_id, category, status, balance, note, revision"
ACCOUNT_PRODUCT = "sum((account_id % 9973 + 1) * (revision + 3 * coalesce(length(note), -1) + category))"


class Query(NamedTuple):
    sql: str
    tables: list
    compute_rows: Callable  # (SourceModel, parameter) -> rows without the source
    is_export: bool = False  # The record has each source's row count and checksum instead of the rows.
    feature: str | None = None  # The option of record.py without which no client sends it.


class ExportSummary:
    def __init__(self):
        self.totals = defaultdict(lambda: [0, 0])

    def add_rows(self, rows):
        for source, *values in rows:
            totals = self.totals[source]
            totals[0] += 1
            totals[1] += compute_row_checksum(values)

    def get_rows(self):
        return [[source, *map(str, totals)] for source, totals in self.totals.items()]


def compute_totals(table, measures, accepts_group=lambda group: True):
    if not table.sum_measure("count", accepts_group):
        return []
    return [[table.sum_measure(measure, accepts_group) for measure in measures]]


def compute_status_totals(model, _):
    return [
        [status, count, f"{cents // 100}.{cents % 100:02d}"]
        for status in STATUSES
        for count, cents in compute_totals(model.account, ["count", "cents"], lambda group: group[0] == status)
    ]


def compute_all_tables(model, _):
    values = [row["value"] for row in model.counter.rows.values()]
    return (
        [["account", *row] for row in compute_totals(model.account, ["count", "product"])]
        + [["tag", *row] for row in compute_totals(model.tag, ["count", "product"])]
        + ([["counter", len(values), sum(values)]] if values else [])
    )


def compute_join(model, _):
    if not model.account.rows:
        return []
    counters = model.counter.rows
    return [[sum(totals["count"] * counters[(group[1],)]["value"] for group, totals in model.account.totals.items())]]


def compute_lookup(model, account_id):
    row = model.account.rows.get((account_id,))
    return [get_account_values(row)] if row else []


def compute_index_totals(model, column, values):
    totals = [model.account.index_totals[column].get(value, [0, 0]) for value in values]
    count, checksum = map(sum, zip(*totals))
    return [[count, checksum]] if count else []


QUERIES = {
    "counters": Query(
        "SELECT _source, counter_id, value FROM counter",
        ["counter"],
        lambda model, _: [[row["counter_id"], row["value"]] for row in model.counter.rows.values()],
    ),
    "status_totals": Query(
        "SELECT _source, status, count(*), coalesce(sum(balance), 0.00) FROM account GROUP BY 1, 2",
        ["account"],
        compute_status_totals,
    ),
    "stuck_count": Query(
        "SELECT _source, count(*) FROM account WHERE status = 'stuck' AND category < {parameter} % 8 GROUP BY 1",
        ["account"],
        lambda model, bound: compute_totals(
            model.account, ["count"], lambda group: group[0] == "stuck" and group[1] < bound % 8
        ),
    ),
    "all_tables": Query(
        f"SELECT _source, 'account', count(*), {ACCOUNT_PRODUCT} FROM account GROUP BY 1"
        " UNION ALL SELECT _source, 'tag', count(*), sum((length(name) + slot) * value) FROM tag GROUP BY 1"
        " UNION ALL SELECT _source, 'counter', count(*), sum(value) FROM counter GROUP BY 1",
        ["account", "tag", "counter"],
        compute_all_tables,
    ),
    "join": Query(
        "SELECT a._source, sum(c.value) FROM account a JOIN counter c"
        " ON c._source = a._source AND c.counter_id = a.category GROUP BY 1",
        ["account", "counter"],
        compute_join,
    ),
    "lookup": Query(
        f"SELECT _source, {ACCOUNT_COLUMNS} FROM account WHERE account_id = {{parameter}}", ["account"], compute_lookup
    ),
    "revision_range": Query(
        f"SELECT _source, {ACCOUNT_COLUMNS} FROM account WHERE revision BETWEEN {{parameter}} - 9 AND {{parameter}}",
        ["account"],
        lambda model, revision: compute_index_totals(model, "revision", range(revision - 9, revision + 1)),
        is_export=True,
        feature="indexes",
    ),
    "note_lookup": Query(
        f"SELECT _source, {ACCOUNT_COLUMNS} FROM account WHERE note = 'note {{parameter:x}}'",
        ["account"],
        lambda model, number: compute_index_totals(model, "note", [f"note {number:x}"]),
        is_export=True,
        feature="indexes",
    ),
    "priority_total": Query(
        "SELECT _source, sum((account_id % 97 + 1) * priority) FROM account GROUP BY 1",
        ["account"],
        lambda model, _: compute_totals(model.account, ["priority"]),
    ),
    "added_column_count": Query(
        "SELECT _source, count(*) FROM account WHERE renamed = {parameter} GROUP BY 1",
        ["account"],
        lambda model, _: compute_totals(model.account, ["count"]),
    ),
    "account_export": Query(
        f"SELECT _source, {ACCOUNT_COLUMNS} FROM account",
        ["account"],
        lambda model, _: compute_totals(model.account, ["count", "checksum"]),
        is_export=True,
    ),
    "tag_export": Query(
        "SELECT _source, name, slot, value FROM tag",
        ["tag"],
        lambda model, _: compute_totals(model.tag, ["count", "checksum"]),
        is_export=True,
    ),
}
