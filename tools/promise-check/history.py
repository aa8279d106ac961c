"""A record's events, and the results that the model expects at the snapshots that they report."""

import bisect
import multiprocessing
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from itertools import takewhile

from change_generator import TEMPORARY_SOURCE
from event_log import get_change_log_path
from model import SourceModel, read_transactions
from queries import QUERIES

EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


def get_snapshot(query):
    """Returns the reported snapshot in microseconds, or None."""
    text = query["notice_snapshot"]
    return text and (datetime.fromisoformat(text) - EPOCH) // timedelta(microseconds=1)


def get_start_time(event):
    return event.get("transaction") or event.get("send_time") or event["time"]


def get_request(query):
    return get_snapshot(query), query["name"], query["parameter"] or 0


@dataclass
class SourceReplay:
    expected_rows: dict = field(default_factory=dict)  # By request; None while a table of the query is loading.
    uncommitted_rows: dict = field(default_factory=dict)  # Also valid, at a snapshot during a database's COMMIT.
    commit_timestamps: list = field(default_factory=list)
    heartbeat_timestamps: list = field(default_factory=list)
    anomaly_count: int = 0
    change_count: int = 0

    def get_sequence(self, timestamp):
        return bisect.bisect_right(self.commit_timestamps, timestamp)


def replay_source(path, requests):
    replay, model, pending = SourceReplay(), SourceModel(), sorted(requests, reverse=True)

    def compute_rows(request):
        _, name, parameter = request
        if any(getattr(model, table).is_loading for table in QUERIES[name].tables):
            return None
        rows = QUERIES[name].compute_rows(model, parameter)
        return [[None if value is None else str(value) for value in row] for row in rows]

    def answer_requests(end_timestamp):
        while pending and pending[-1][0] < end_timestamp:
            request = pending.pop()
            replay.expected_rows[request] = compute_rows(request)

    for timestamp, latest_timestamp, changes in read_transactions(path):
        if changes is None:
            replay.heartbeat_timestamps.append(timestamp)
        else:
            answer_requests(timestamp)
            for request in takewhile(lambda request: request[0] < latest_timestamp, reversed(pending)):
                replay.uncommitted_rows[request] = compute_rows(request)
            model.apply_transaction(changes)
            replay.commit_timestamps.append(timestamp)
    answer_requests(float("inf"))
    replay.anomaly_count, replay.change_count = model.anomaly_count, model.change_count
    return replay


def replay_sources(record_directory, events):
    sources = [*events[0]["sources"], TEMPORARY_SOURCE]
    requests = {get_request(event) for event in events if event["type"] == "query" and event["notice_snapshot"]}
    with multiprocessing.Pool(len(sources)) as pool:
        arguments = [(get_change_log_path(record_directory, source), requests) for source in sources]
        return dict(zip(sources, pool.starmap(replay_source, arguments)))


class History:
    def __init__(self, events, replays):
        self.replays = replays
        self.events = defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
        self.permanent_sources = self.events["start"][0]["sources"]
        self.features = self.events["start"][0]["features"]
        self.named_snapshots = {event["name"]: event for event in self.events["named_snapshot"]}
        self.answers = [query for query in self.events["query"] if not query["sqlstate"]]
        self.snapshot_answers = [query for query in self.answers if query["notice_snapshot"]]

    def get_sources(self, query):
        included = query["settings"].get("snapshot_sources")
        excluded = query["settings"].get("excluded_sources", "").split(",")
        defaults = self.permanent_sources + [TEMPORARY_SOURCE] * self.reads_temporary_source(query)
        return tuple(source for source in (included.split(",") if included else defaults) if source not in excluded)

    def reads_temporary_source(self, query):
        """A query that overlaps ACTIVATE or DROP SOURCE may read all of that source, or none of it."""
        is_active, reading = False, self.named_snapshots.get(query["settings"].get("snapshot_name"), query)
        for change in self.events["source_activated"] + self.events["source_dropped"]:
            if change["time"] < get_start_time(reading):
                is_active = not is_active
            elif change["start_time"] < reading["time"]:
                return any(row[0] == TEMPORARY_SOURCE for row in query["rows"])
        return is_active

    def get_outages(self, start_time, end_time):
        """Returns the node outages that overlap the interval. One lasts until the whole cluster has recovered."""
        recovery_time = max(
            (event["time"] for event in self.events["recovered"] if event["time"] < start_time), default=0
        )
        return [outage for outage in self.events["outage"] if recovery_time < outage["time"] <= end_time]

    def may_have_lost_snapshot(self, snapshot, end_time):
        """Returns whether the snapshot was first seen ready between a copy and its put-back before end_time."""
        return any(
            put_back["copy_time"] < snapshot["time"] < put_back["time"] < end_time
            for put_back in self.events["put_back"]
        )

    def get_reloaded_kafka_sources(self, event):
        """Returns the sources that got a new snapshot from Debezium in one of the event's phases."""
        return [
            source
            for repair in self.events["new_snapshot"]
            if set(self.get_phase_names(repair)) & set(self.get_phase_names(event))
            for source in repair["errors"]
        ]

    def get_phase_names(self, event):
        """Returns the phases that overlap the event, from the start of its query or transaction to its reply."""
        start_time = get_start_time(event)
        return [
            phase["name"]
            for phase in self.events["phase"]
            if phase["start_time"] <= event["time"] and start_time <= phase["time"]
        ]
