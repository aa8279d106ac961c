"""The checks of writable tables and named snapshots. They yield what those in promises.py do."""

import math

from history import get_snapshot
from sql_connection import CLIENT_TIMEOUT, CONNECTION_LOST
from workspace_clients import ENTRIES_PER_WRITE

UNKNOWN_OUTCOMES = ["08007", "57P01", CONNECTION_LOST, CLIENT_TIMEOUT]


def discard_lost_writes(put_back, commit_times, visible_times, read_ids):
    """read_ids, of the first read after put_back, decide the writes whose COMMIT was in progress at its copy_time."""
    for write_id, commit_time in list(commit_times.items()):
        if commit_time < put_back["time"] and visible_times.get(write_id, math.inf) > put_back["copy_time"]:
            if commit_time > put_back["copy_time"] or write_id not in read_ids:
                del commit_times[write_id]
                visible_times.pop(write_id, None)


def check_writable_tables(history):
    """A read has every write that was confirmed or read before it, each one whole, and no aborted or lost update.

    After a put-back, the earlier writes are exactly those of the copy.
    """
    commit_times, visible_times = {}, {}  # By write id: the earliest and the latest time of its commit.
    for write in history.events["table_write"]:
        if write["commit_time"] and write["sqlstate"] in [None, *UNKNOWN_OUTCOMES]:
            commit_times[write["parameter"]] = write["commit_time"]
            if not write["sqlstate"]:
                visible_times[write["parameter"]] = write["time"]
            elif "the change is stored" in write["message"]:  # Every node has it after the outage.
                times = [event["time"] for event in history.events["recovered"] if event["start_time"] > write["time"]]
                visible_times[write["parameter"]] = min(times, default=math.inf)
    put_backs = list(history.events["put_back"])
    reads = [read for read in history.events["table_read"] if not read["sqlstate"]]
    for read in sorted(reads, key=lambda read: sum(put_back["time"] < read["send_time"] for put_back in put_backs)):
        entry_counts = {int(write_id): int(count) for write_id, count in read["rows"]}
        while put_backs and put_backs[0]["time"] < read["send_time"]:
            discard_lost_writes(put_backs.pop(0), commit_times, visible_times, entry_counts.keys())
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


def reads_lost_snapshot(history, query):
    """Returns whether the query's error is that of a named snapshot which a put-back was allowed to fail."""
    snapshot = history.named_snapshots.get(query.get("settings", {}).get("snapshot_name"))
    is_refused = snapshot and query["sqlstate"] == "55000" and "put back" in query["message"]
    return is_refused and history.may_have_lost_snapshot(snapshot, query["time"])


def list_lost_snapshots(history, put_back):
    """Returns the names of the snapshots that were created after the copy, and were ready before put_back."""
    return [
        snapshot["name"]
        for snapshot in history.events["named_snapshot"]
        if snapshot["state"] in ("ready", "partial")
        and put_back["copy_time"] < snapshot["send_time"]
        and snapshot["time"] < put_back["time"]
    ]


def get_drop_time(history, name):
    return min((drop["time"] for drop in history.events["snapshot_drop"] if drop["name"] == name), default=math.inf)


def check_snapshot_states(history):
    """A ready snapshot keeps its state until it is dropped. A put-back fails only those that its copy lacks."""
    for listing in history.events["snapshot_states"]:
        states = {name: state for name, state, _ in listing["rows"]}
        put_backs = [put_back for put_back in history.events["put_back"] if put_back["time"] < listing["send_time"]]
        lost_names = {name for put_back in put_backs for name in list_lost_snapshots(history, put_back)}
        for name, snapshot in history.named_snapshots.items():
            is_listed = snapshot["time"] < listing["send_time"] and listing["time"] < get_drop_time(history, name)
            if is_listed and snapshot["state"] in ("ready", "partial"):
                expected = {"failed" if name in lost_names else snapshot["state"]}
                if history.may_have_lost_snapshot(snapshot, listing["time"]):
                    expected.add("failed")
                yield listing, states.get(name) not in expected and f"name={name} has state={states.get(name)}"


def check_put_back_report(history):
    """`admin recover --from-checkpoint` names the writable tables and the snapshots that the put-back has changed."""
    for put_back in history.events["put_back"]:
        for report in [event for event in history.events["recovery_report"] if event["time"] > put_back["time"]][:1]:
            names = [
                name for name in list_lost_snapshots(history, put_back) if get_drop_time(history, name) > report["time"]
            ]
            if any(
                not write["sqlstate"] and put_back["copy_time"] < (write["commit_time"] or 0) < put_back["time"]
                for write in history.events["table_write"]
            ):
                names += ["entry", "head"]
            for name in names:
                yield report, f'{name}"' not in report["output"] and f"the report lacks name={name}"


def check_named_snapshots(history):
    """A confirmed snapshot exists. A ready one reports the requested timestamp, and is readable after all faults."""
    for snapshot in history.events["named_snapshot"]:
        yield snapshot, snapshot["is_confirmed"] and snapshot["state"] == "missing" and "the snapshot does not exist"
    for query in history.events["query"]:
        if snapshot := history.named_snapshots.get(query["settings"].get("snapshot_name")):
            if query["sqlstate"]:
                is_required = query["role"] == "stored_results" and not reads_lost_snapshot(history, query)
                yield query, is_required and "the snapshot is unreadable"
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
