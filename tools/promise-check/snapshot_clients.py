"""Clients of named snapshots. The first ready snapshot lasts for the whole run, and later ones replace each other."""

from datetime import timedelta

from event_log import get_time
from history import EPOCH
from query_clients import QueryClient

DROP_DELAY_SECONDS = 15


def list_ready_snapshots(record_directory):
    """The creator publishes each name as an empty file."""
    return sorted(path.stem for path in record_directory.glob("*.snapshot"))


def read_named_snapshots(session, record_directory):
    send_time, sql = get_time(), "SELECT name, state, error FROM system.snapshots"
    session.record_reply(sql, None, send_time, session.execute_sql(sql), "snapshot_states")
    for name in list_ready_snapshots(record_directory):
        session.change_settings(snapshot_name=name)
        for query_name in ["counters", "status_totals", "join"]:
            session.run_query(query_name)


class SnapshotClient(QueryClient):
    creation = None  # The fields of the snapshot that is not yet ready.

    def run_command(self, session, sql):
        return session.record_reply(sql, None, get_time(), session.execute_sql(sql), "snapshot_command")

    def run_snapshot_creator_step(self, session):
        if not self.creation:
            if session.run_query("all_tables").sqlstate:
                return 1  # A source is still loading.
            send_time = get_time()
            timestamp = send_time + self.random.randrange(1_000_000, 3_000_000)
            self.creation = {"name": f"at_{timestamp}", "timestamp": timestamp, "send_time": send_time}
            text = (EPOCH + timedelta(microseconds=timestamp)).isoformat(" ")
            self.creation["is_confirmed"] = not self.run_command(
                session, f"CREATE SNAPSHOT at_{timestamp} AT '{text}'"
            ).sqlstate
        name = self.creation["name"]
        reply = self.run_command(session, f"SELECT state, error FROM system.snapshots WHERE name = '{name}'")
        state, error = reply.rows[0] if reply.rows else ("missing", None)
        if reply.sqlstate or state == "pending":
            return 0.5
        self.events.append_event("named_snapshot", **self.creation, state=state, error=error)
        self.creation = None
        if state in ("ready", "partial"):
            (self.options.record_directory / f"{name}.snapshot").touch()
        elif state == "failed":
            self.run_command(session, f"DROP SNAPSHOT {name}")
        dropped_names = list_ready_snapshots(self.options.record_directory)[1:-1]
        for name in dropped_names:
            (self.options.record_directory / f"{name}.snapshot").unlink()
        self.stop_event.wait(DROP_DELAY_SECONDS)
        for name in dropped_names:
            self.events.append_event("snapshot_drop", name=name)
            self.run_command(session, f"DROP SNAPSHOT {name}")
        return 0

    def run_snapshot_reader_step(self, session):
        if names := list_ready_snapshots(self.options.record_directory):
            session.change_settings(snapshot_name=self.random.choice(names))
            name = self.random.choice(["counters", "status_totals", "all_tables", "join", "lookup", "tag_export"])
            session.run_query(name, self.random.randrange(self.options.rows // 2) if name == "lookup" else None)
        return 0.5
