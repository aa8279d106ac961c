"""SQL clients that record each query with its settings, send time, snapshot, rows and error."""

import json
import random
import re
import threading
import time
import traceback
import uuid

from background_load import INVARIANT_SQL
from event_log import EventLog, get_time
from queries import QUERIES, ExportSummary
from sql_connection import SqlConnection

CONNECTION_LIFETIME_SECONDS = 45
CURSOR_FETCH_COUNT = 100


class RecordedSession(SqlConnection):
    def __init__(self, events, node, role, statement_timeout):
        super().__init__(node)
        self.events = events
        self.identity = {
            "connection": uuid.uuid4().hex[:12],
            "node": node["id"],
            "role": role,
            "connect_time": get_time(),
        }
        self.settings = {}
        self.transaction = None  # The start time of the open transaction.
        self.change_settings(statement_timeout=statement_timeout)

    def execute_utility(self, sql):
        reply = self.execute_sql(sql)
        if reply.sqlstate:
            self.events.append_event(
                "utility_error", **self.identity, sql=sql, sqlstate=reply.sqlstate, message=reply.message
            )
            self.close()

    def change_settings(self, **settings):
        changed = {name: value for name, value in settings.items() if self.settings.get(name) != value}
        if changed:
            self.execute_utility(";".join(f"SET {name} = '{value}'" for name, value in changed.items()))
            self.settings.update(changed)

    def record_reply(self, name, parameter, send_time, reply, event_type="query", **fields):
        self.events.append_event(
            event_type,
            **self.identity,
            name=name,
            parameter=parameter,
            send_time=send_time,
            settings=self.settings,
            transaction=self.transaction,
            **vars(reply),
            **fields,
        )
        return reply

    def run_query(self, name, parameter=None, staleness_hint=None):
        query = QUERIES[name]
        hint = f"/*+ max_staleness({staleness_hint}) */ " if staleness_hint else ""
        send_time = get_time()
        reply = self.execute_sql(hint + query.sql.format(parameter=parameter))
        if query.is_export:
            summary = ExportSummary()
            summary.add_rows(reply.rows)
            reply.rows = summary.get_rows()
        return self.record_reply(name, parameter, send_time, reply, staleness_hint=staleness_hint)

    def explain_query(self, name, parameter, feature, label):
        """Records the count after label in the query's EXPLAIN ANALYZE, which shows that it uses the feature."""
        reply = self.execute_sql("EXPLAIN ANALYZE " + QUERIES[name].sql.format(parameter=parameter))
        counts = re.findall(rf"{label}\W+(\d+)", str(reply.rows))
        if not reply.sqlstate:
            self.events.append_event("plan", feature=feature, name=name, use_count=sum(map(int, counts)))

    def run_cursor(self, name, fetch_size, fetch_interval_seconds, stop_event):
        send_time = get_time()
        summary = ExportSummary()
        reply = fetched = self.execute_sql(f"DECLARE export CURSOR FOR {QUERIES[name].sql}")
        while not fetched.sqlstate:
            fetched = self.execute_sql(f"FETCH {fetch_size} FROM export")
            summary.add_rows(fetched.rows)
            if len(fetched.rows) < fetch_size:
                break
            stop_event.wait(fetch_interval_seconds)
        reply.rows, reply.sqlstate, reply.message = summary.get_rows(), fetched.sqlstate, fetched.message
        return self.record_reply(name, None, send_time, reply, staleness_hint=None)


class QueryClient:
    """Repeats one role's step on one node, and reconnects after a failure."""

    def __init__(self, role, index, options, events, stop_event):
        self.role, self.index, self.options, self.events, self.stop_event = role, index, options, events, stop_event
        self.random = random.Random(f"{options.seed}/{role}/{index}")

    def run_loop(self):
        run_step = getattr(self, f"run_{self.role}_step")
        while not self.stop_event.wait(0.05):
            nodes = json.loads((self.options.record_directory / "nodes.json").read_text())
            node = nodes[self.index % len(nodes)]
            try:
                session = RecordedSession(self.events, node, self.role, self.options.statement_timeout)
            except OSError:
                continue
            with session:
                deadline = time.monotonic() + CONNECTION_LIFETIME_SECONDS
                while session.is_open and time.monotonic() < deadline and not self.stop_event.is_set():
                    self.stop_event.wait(run_step(session) * 2 * self.random.random() / self.options.query_rate_factor)

    # Each step returns the mean number of seconds until the next.

    def run_probe_step(self, session):
        session.run_query("counters")
        return 0.02

    def run_direct_probe_step(self, session):
        """Measures the lag without Debezium's part."""
        session.change_settings(excluded_sources=",".join(self.options.kafka_source_names))
        return self.run_probe_step(session)

    def run_pushed_probe_step(self, session):
        session.change_settings(excluded_sources=",".join(self.options.database_source_names))
        return self.run_probe_step(session)

    def run_index_step(self, session):
        """Looks up the revisions of the newest transactions, or of any."""
        sequences = [int(value) for _, counter_id, value in session.run_query("counters").rows if counter_id == "0"]
        sequence = self.random.choice(sequences or [1])
        revision = self.random.choice([sequence, sequence + 10, self.random.randint(1, sequence)])
        for name, parameter in [("revision_range", revision), ("note_lookup", self.random.randrange(64, 2_048))]:
            session.run_query(name, parameter)
            if self.random.random() < 0.1:
                session.explain_query(name, parameter, "indexes", "Index lookups")
        return 0.15

    def run_long_scan_step(self, session):
        session.change_settings(aggregate_cache="off", scan_stripe_rows=self.random.choice([4_096, 65_536]))
        name = self.random.choice(["all_tables", "join", "status_totals", "tag_export"])
        session.run_query(name)
        if self.random.random() < 0.2:
            session.explain_query(name, None, "scan_workers", "Fragments on scan workers")
        return 0.3

    def run_dashboard_step(self, session):
        choose = self.random.choice
        session.change_settings(
            max_staleness=choose(["10ms", "50ms", "50ms", "500ms"]), staleness_wait=choose(["0", "0", "100ms"])
        )
        name = choose(["counters", "status_totals", "stuck_count", "lookup", "lookup"])
        parameter = self.random.randrange(self.options.rows // 2) if name == "lookup" else choose([3, 7])
        session.run_query(name, parameter, choose([None, None, "20ms"]))
        return 0.04

    def run_analyst_step(self, session):
        choose, sources = self.random.choice, self.options.source_names
        session.change_settings(
            aggregate_cache=choose(["on", "off"]),
            snapshot_sources=choose(["", "", choose(sources)]),
            min_snapshot_timestamp=choose(["", "", get_time()]),
        )
        session.change_settings(
            excluded_sources="" if session.settings["snapshot_sources"] else choose(["", sources[0]])
        )
        session.run_query(choose(["all_tables", "all_tables", "join", "status_totals"]))
        return 0.3

    def run_background_step(self, session):
        session.change_settings(aggregate_cache=self.random.choice(["on", "on", "on", "off"]))
        send_time = get_time()
        session.record_reply("invariant", None, send_time, session.execute_sql(INVARIANT_SQL), "background_query")
        return 1

    def run_transaction_step(self, session):
        """Keeps one snapshot for up to 30 s, while a slow cursor reads every account."""
        session.execute_utility("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.transaction = get_time()
        fetch_size, interval = self.options.rows // CURSOR_FETCH_COUNT, self.random.choice([0.05, 0.15, 0.3])
        steps = [
            lambda: session.run_query("status_totals"),
            lambda: session.run_cursor("account_export", fetch_size, interval, self.stop_event),
            *[
                lambda name=name: session.run_query(name)
                for name in ["status_totals", "join", "all_tables", "tag_export"]
            ],
        ]
        for step in steps:
            if step().sqlstate:
                break
        session.transaction = None
        session.execute_utility("ROLLBACK")
        return 0.2


def run_clients(client_class, roles, client_count, options, stop_event):
    events = EventLog(options.record_directory, "-".join(roles))
    clients = [
        client_class(role, index, options, events, stop_event) for role in roles for index in range(client_count)
    ]
    threading.excepthook = lambda _: events.append_event("aborted", message=traceback.format_exc())
    threads = [threading.Thread(target=client.run_loop, daemon=True) for client in clients]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
