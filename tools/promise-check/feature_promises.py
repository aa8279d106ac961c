"""The checks of writable tables and named snapshots. They yield what those in promises.py do."""

import math

from history import get_snapshot
from sql_connection import CLIENT_TIMEOUT, CONNECTION_LOST
from workspace_clients import ENTRIES_PER_WRITE

UNKNOWN_OUTCOMES = ["08007", "57P01", CONNECTION_LOST, CLIENT_TIMEOUT]


def check_writable_tables(history):
    """A read has every write that was confirmed or read before it, each one whole, and no aborted or lost update."""
    commit_times, visible_times = {}, {}  # By write id: the earliest and the latest time of its commit.
    for write in history.events["table_write"]:
        if write["commit_time"] and write["sqlstate"] in [None, *UNKNOWN_OUTCOMES]:
            commit_times[write["parameter"]] = write["commit_time"]
            if not write["sqlstate"]:
                visible_times[write["parameter"]] = write["time"]
    for read in history.events["table_read"]:
        if read["sqlstate"]:
            continue
        entry_counts = {int(write_id): int(count) for write_id, count in read["rows"]}
        required_ids = {write_id for write_id, time in visible_times.items() if time < read["send_time"]}
        allowed_ids = {write_id for write_id, time in commit_times.items() if time <= read["time"]}
        violations = {
            "missing": required_ids - entry_counts.keys(),
            "uncommitted": entry_counts.keys() - allowed_ids,
            "partial": [write_id for write_id, count in entry_counts.items() if count != ENTRIES_PER_WRITE],
            "head_count_difference": read["head_count"] - len(entry_counts),
        }
        yield read, ", ".join(f"{name}={value}" for name, value in violations.items() if value)
        for write_id in entry_counts.keys() & commit_times.keys():
            visible_times[write_id] = min(visible_times.get(write_id, math.inf), read["time"])


def check_named_snapshots(history):
    """A confirmed snapshot exists. A ready one reports the requested timestamp, and is readable after all faults."""
    for snapshot in history.events["named_snapshot"]:
        yield snapshot, snapshot["is_confirmed"] and snapshot["state"] == "missing" and "the snapshot does not exist"
    for query in history.events["query"]:
        if snapshot := history.named_snapshots.get(query["settings"].get("snapshot_name")):
            if query["sqlstate"]:
                yield query, query["role"] == "stored_results" and "the snapshot is unreadable"
            else:
                timestamp = snapshot["timestamp"]
                yield query, get_snapshot(query) != timestamp and f"the snapshot was created at timestamp={timestamp}"


def check_feature_coverage(history):
    """Plans used indexes and scan workers, and the final state had committed writes and a named snapshot."""
    final_reads = [read for read in history.events["table_read"] if read["role"] == "stored_results"]
    used_features = {plan["feature"] for plan in history.events["plan"] if plan["use_count"]}
    if final_reads and all(read["rows"] for read in final_reads):
        used_features.add("writable_tables")
    if any(query["role"] == "stored_results" for query in history.answers):
        used_features.add("named_snapshots")
    for feature in history.features:
        yield history.events["start"][0], feature not in used_features and f"nothing used feature={feature}"
