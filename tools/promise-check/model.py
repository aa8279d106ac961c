"""The expected state of one source, derived from its recorded change log by the rules in docs/ingest.md."""

import json
import zlib
from collections import defaultdict

DEFAULT_PRIORITY = 5


def compute_row_checksum(values):
    """Hashes a row in PostgreSQL's text format. A table's checksum is the sum over its rows."""
    return zlib.crc32("|".join(map(str, values)).encode())


def read_transactions(path):
    """Yields (earliest timestamp, latest timestamp, changes) for each transaction. A heartbeat has None as changes.

    The two timestamps differ only for a database source, where they enclose the COMMIT.
    """
    decode = json.JSONDecoder(parse_float=str).decode
    watermark = commit_timestamp = 0
    with open(path, encoding="utf-8") as file:
        for line in file:
            record = decode(line)
            operation = record["op"]
            if operation == "begin":
                commit_timestamp = max(record["commit_timestamp"], commit_timestamp, watermark + 1)
                latest_timestamp, changes = record.get("reply_timestamp", commit_timestamp), []
            elif operation == "commit":
                yield commit_timestamp, latest_timestamp, changes
            elif operation == "heartbeat":
                watermark = max(watermark, record["timestamp"], commit_timestamp)
                yield watermark, watermark, None
            else:
                changes.append(record)


class Table:
    """Rows by key, with running totals by group, so that an expected result costs no scan."""

    def __init__(self, key_columns, summarize_row, defaults=None, indexed_columns=()):
        self.key_columns = key_columns
        self.summarize_row = summarize_row
        self.defaults = defaults or {}
        self.rows = {}
        self.totals = defaultdict(lambda: defaultdict(int))
        self.index_totals = {column: defaultdict(lambda: [0, 0]) for column in indexed_columns}  # Count, checksum.
        self.is_loading = False

    def get_key(self, values):
        return tuple([values[column] for column in self.key_columns])

    def update_totals(self, row, sign):
        group, measures = self.summarize_row(row)
        totals = self.totals[group]
        for name, value in measures.items():
            totals[name] += sign * value
        for column, totals_by_value in self.index_totals.items():
            totals = totals_by_value[row[column]]
            totals[0] += sign
            totals[1] += sign * measures["checksum"]
            if not totals[0]:
                del totals_by_value[row[column]]

    def remove_row(self, key):
        row = self.rows.pop(key, None)
        if row is not None:
            self.update_totals(row, -1)
        return row

    def apply_change(self, change):
        """Returns whether the change is an anomaly."""
        operation = change["op"]
        if operation == "delete":
            return self.remove_row(self.get_key(change["key"])) is None
        if operation in ("insert", "update"):
            old_row = self.remove_row(self.get_key(change["row" if operation == "insert" else "key"]))
            base_row = old_row if operation == "update" and old_row else self.defaults
            row = {**base_row, **change["row"]}
            self.rows[self.get_key(row)] = row
            self.update_totals(row, 1)
            return (old_row is None) == (operation == "update")
        if operation != "load_end":
            self.rows.clear()
            for totals in [self.totals, *self.index_totals.values()]:
                totals.clear()
        if operation != "truncate":
            self.is_loading = operation == "load_begin"
        return False

    def sum_measure(self, name, accepts_group=lambda group: True):
        return sum(totals[name] for group, totals in self.totals.items() if accepts_group(group))


def get_account_values(row):
    return [row["account_id"], row["category"], row["status"], row["balance"], row["note"], row["revision"]]


def summarize_account(row):
    note_length = -1 if row["note"] is None else len(row["note"])
    return (row["status"], row["category"]), {
        "count": 1,
        "cents": int((row["balance"] or "0").replace(".", "")),
        "product": (row["account_id"] % 9973 + 1) * (row["revision"] + 3 * note_length + row["category"]),
        "priority": (row["account_id"] % 97 + 1) * row["priority"],
        "checksum": compute_row_checksum(get_account_values(row)),
    }


def summarize_tag(row):
    return None, {
        "count": 1,
        "product": (len(row["name"]) + row["slot"]) * row["value"],
        "checksum": compute_row_checksum([row["name"], row["slot"], row["value"]]),
    }


class SourceModel:
    def __init__(self):
        self.account = Table(["account_id"], summarize_account, {"priority": DEFAULT_PRIORITY}, ["revision", "note"])
        self.tag = Table(["name", "slot"], summarize_tag)
        self.counter = Table(["counter_id"], lambda row: (None, {}))
        self.sequence = self.anomaly_count = self.change_count = 0

    def apply_transaction(self, changes):
        self.sequence += 1
        self.change_count += len(changes)
        for change in changes:
            self.anomaly_count += getattr(self, change["table"]).apply_change(change)
