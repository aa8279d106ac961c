#!/usr/bin/env python3
"""Checks a record against each promise, without a cluster. Exits with 1 if there is a violation."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from event_log import read_events
from history import History, replay_sources
from mutations import create_replacements
from promises import (
    CHECKS,
    FULL_RUN_CHECKS,
    check_exact_prefix,
    get_percentile,
    measure_healthy_lag,
    measure_slow_disk_lag,
)

PRINTED_VIOLATION_COUNT = 3


def find_violations(check, history):
    results = list(check(history))
    return len(results), [(event, violation) for event, violation in results if violation]


def measure_applied_rate(history, start_time, end_time):
    """Returns the changes per second that system.sources counted, or 0 if the interval has too few samples."""
    totals = [
        (event["time"], sum(int(row[2]) for row in event["rows"]))
        for event in history.events["progress"]
        if start_time <= event["time"] <= end_time and all(row[1] and row[2] for row in event["rows"])
    ]
    return (totals[-1][1] - totals[0][1]) * 1e6 / (totals[-1][0] - totals[0][0]) if len(totals) > 1 else 0


def print_phases(history):
    phases = [phase for phase in history.events["phase"] if phase["name"] not in ("initial_load", "final_state")]
    print(f"{'phase':24} seconds  changes/s")
    for phase in sorted(phases, key=lambda phase: phase["start_time"]):
        rate = measure_applied_rate(history, phase["start_time"], phase["time"])
        print(f"{phase['name']:24} {(phase['time'] - phase['start_time']) / 1e6:7.0f} {rate:10,.0f}")
    if history.events["skipped"]:
        print("skipped:", ", ".join(event["name"] for event in history.events["skipped"]))
    if phases:
        overall_rate = measure_applied_rate(history, phases[0]["start_time"], phases[-1]["time"])
        print(f"applied changes/s: {overall_rate:,.0f}")


def print_summary(history):
    replays = history.replays.values()
    print(f"transactions={sum(len(replay.commit_timestamps) for replay in replays)}", end=" ")
    print(f"changes={sum(replay.change_count for replay in replays)}")
    print("answers:", dict(Counter(query["name"] for query in history.answers)))
    print("background answers:", sum(not query["sqlstate"] for query in history.events["background_query"]))
    for event_type in filter(history.events.get, ["table_write", "table_read", "snapshot_command"]):
        print(f"{event_type} by SQLSTATE:", dict(Counter(event["sqlstate"] for event in history.events[event_type])))
    if history.named_snapshots:
        print("named snapshots:", dict(Counter(event["state"] for event in history.events["named_snapshot"])))
    for snapshot in (event for event in history.events["named_snapshot"] if event["error"]):
        print(f"{snapshot['state']} snapshot in phases={history.get_phase_names(snapshot)}: {snapshot['error']}")
    for repair in (event for event in history.events["new_snapshot"] if event["errors"]):
        print("Kafka sources that needed a new snapshot:", repair["errors"])
    print("errors:", dict(Counter(query["sqlstate"] for query in history.events["query"] if query["sqlstate"])))
    cursors = [query for query in history.answers if query["transaction"] and query["name"] == "account_export"]
    print(
        "phases that a completed cursor's pin overlapped:",
        sorted({name for query in cursors for name in history.get_phase_names(query)}),
    )
    for name in ["rewrite_count", "file_count", "index_bytes"]:
        print(f"highest {name}={max((event[name] for event in history.events['statistics']), default=0)}")
    print(f"highest memory={max(event['anonymous_bytes'] for event in history.events['memory']) >> 20} MiB")
    print(f"highest disk use={max((event['byte_count'] for event in history.events['disk']), default=0) >> 20} MiB")
    series = list(zip(["healthy lag", "the generator's part"], measure_healthy_lag(history)))
    series += [("healthy lag without Kafka sources", measure_healthy_lag(history, "direct_probe")[0])]
    series += [("healthy lag of pushed sources", measure_healthy_lag(history, "pushed_probe")[0])]
    series += [("slow disk lag", measure_slow_disk_lag(history, fault)) for fault in history.events["slow_disk"]]
    for name, lags in series:
        if lags:
            p50, p99 = (get_percentile(lags, fraction) / 1_000 for fraction in [0.5, 0.99])
            print(f"{name}: p50={p50:.1f} ms p99={p99:.1f} ms of {len(lags)} probes")


def run_checks(checks, history):
    failure_count = 0
    for check in checks:
        examined_count, violations = find_violations(check, history)
        print(f"{'FAIL' if violations else 'ok  '} {check.__name__}: {len(violations)} violations in {examined_count}")
        for event, violation in violations[:PRINTED_VIOLATION_COUNT]:
            fields = json.dumps({name: value for name, value in event.items() if name != "rows"})
            print(f"     phases={history.get_phase_names(event)}: {violation[:1000]}\n       {fields}")
        failure_count += bool(violations)
    return failure_count


def run_mutations(events, replays, replacements):
    failure_count = 0
    for description, check, index, replacement in replacements:
        history = History([*events[:index], replacement, *events[index + 1 :]], replays)
        if check is check_exact_prefix:  # It is slow, and judges each answer by itself.
            history.snapshot_answers = [query for query in history.snapshot_answers if query is replacement]
        _, violations = find_violations(check, history)
        is_detected = any(event is replacement for event, _ in violations)
        print(f"{'ok  ' if is_detected else 'FAIL'} {check.__name__} must detect {description}")
        failure_count += not is_detected
    return failure_count


def check_record():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path, help="the output of record.py")
    parser.add_argument(
        "--mutations", action="store_true", help="also test the checks, with falsified copies of a complete record"
    )
    parser.add_argument("--short-run", action="store_true", help="omit the lag limits and the coverage of storage")
    options = parser.parse_args()
    checks = [check for check in CHECKS if not (options.short_run and check in FULL_RUN_CHECKS)]
    events = read_events(options.record_directory)
    replacements = list(create_replacements(events)) if options.mutations else []
    replays = replay_sources(options.record_directory, events + [replacement[-1] for replacement in replacements])
    history = History(events, replays)
    print_phases(history)
    print_summary(history)
    return run_checks(checks, history) + run_mutations(events, replays, replacements)


if __name__ == "__main__":
    sys.exit(1 if check_record() else 0)
