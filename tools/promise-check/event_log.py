"""The events of a record: one JSON Lines file per writer, with times in microseconds since 1970."""

import csv
import json
import threading
import time


def get_time():
    return time.time_ns() // 1000


class EventLog:
    def __init__(self, record_directory, writer_name):
        self.file = open(record_directory / f"{writer_name}.events.jsonl", "a", buffering=1)
        self.lock = threading.Lock()

    def append_event(self, event_type, **fields):
        line = json.dumps({"type": event_type, "time": get_time(), **fields})
        with self.lock:
            self.file.write(line + "\n")


def add_external_faults(path, events):
    """Each fault becomes a phase that lasts until the first recovery after its end. README.md has the format."""
    if not path.exists():
        return events
    last_time = max(event["time"] for event in events)
    for name, effect, node_ids, *seconds in csv.reader(path.read_text().splitlines()):
        start_time, end_time = (int(float(value) * 1e6) for value in seconds)
        # A fault that is in force may allow fresh answers, but the cluster has not recovered from it.
        events = [
            event
            for event in events
            if event["type"] != "recovered" or event["time"] < start_time or event["start_time"] > end_time
        ]
        recovery_times = [
            event["time"] for event in events if event["type"] == "recovered" and event["time"] > end_time
        ]
        events.append(
            {"type": "phase", "name": name, "start_time": start_time, "time": min(recovery_times, default=last_time)}
        )
        for node_id in [int(text) for text in node_ids.split()] or [None]:
            if effect in ["slow_disk", "store_outage"]:
                events.append({"type": effect, "node": node_id, "start_time": start_time, "time": end_time})
            elif effect != "none":
                is_pause = {"crash": False, "unreachable": True}[effect]
                events.append({"type": "outage", "node": node_id, "is_pause": is_pause, "time": start_time})
    return events


def read_events(record_directory):
    events = []
    for path in sorted(record_directory.glob("*.events.jsonl")):
        with open(path) as file:
            events.extend(map(json.loads, file))
    events = add_external_faults(record_directory / "faults.csv", events)
    return sorted(events, key=lambda event: event["time"])


def get_change_log_path(record_directory, source):
    return record_directory / f"{source}.changes.jsonl"
