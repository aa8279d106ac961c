"""The events of a record: one JSON Lines file per writer, with times in microseconds since 1970."""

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


def read_events(record_directory):
    events = []
    for path in sorted(record_directory.glob("*.events.jsonl")):
        with open(path) as file:
            events.extend(map(json.loads, file))
    return sorted(events, key=lambda event: event["time"])


def get_change_log_path(record_directory, source):
    return record_directory / f"{source}.changes.jsonl"
