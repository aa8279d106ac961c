"""One generator per promise. Each yields (event, violation) for what it examines; violation is falsy if it holds."""

import bisect
import math
import re
from collections import Counter

from feature_promises import (
    check_feature_coverage,
    check_named_snapshots,
    check_put_back_report,
    check_snapshot_states,
    check_writable_tables,
    reads_lost_snapshot,
)
from history import get_request, get_snapshot, get_start_time
from queries import QUERIES
from sql_connection import CONNECTION_LOST

LAG_LIMIT_MICROSECONDS = 50_000
CATALOG_TIMEOUT_MICROSECONDS = 250_000  # For a query with max_staleness, whose gateway lacks the newest catalog.
SOURCE_PATTERN = r"(modelled|postgres|mysql|shard)_(\d\d|temporary)"
EXPECTED_INGEST_MESSAGES = {
    "incomplete_input": r"inside|incomplete",
    "invalid_value": r"(?=.*line)(?=.*account)(?=.*category)(?=.*not_a_number)",
    "sequence_gap": r"sequence",
    "data_loss": r"sequence|belongs to another cluster",
}


def get_staleness_limit(query):
    text = query.get("staleness_hint") or query.get("settings", {}).get("max_staleness")
    return text and int(text.removesuffix("ms")) * 1_000


def check_exact_prefix(history):
    """Each result equals the model after exactly the transactions at or before its snapshot, with no partial load."""
    for query in history.snapshot_answers:
        request = get_request(query)
        expected = {source: history.replays[source].expected_rows[request] for source in history.get_sources(query)}
        loading_sources = [source for source, rows in expected.items() if rows is None]
        if loading_sources:
            yield query, f"answered while sources={loading_sources} were loading"
            continue
        actual_rows = Counter(map(tuple, query["rows"]))
        for source in expected:
            rows = history.replays[source].uncommitted_rows.get(request)
            source_rows = Counter(row[1:] for row in actual_rows.elements() if row[0] == source)
            if rows is not None and Counter(map(tuple, rows)) == source_rows:
                expected[source] = rows
        expected_rows = Counter((source, *row) for source, rows in expected.items() for row in rows)
        yield (
            query,
            expected_rows != actual_rows
            and (
                f"missing_rows={list(expected_rows - actual_rows)}, unexpected_rows={list(actual_rows - expected_rows)}"
            ),
        )


def check_acknowledgements(history):
    """saved_sequence and the watermark never decrease, and the watermark passes only saved transactions."""
    highest = {source: (0, 0) for source in history.replays}
    events = history.events["saved"] + history.events["source_state"] + history.events["rollback"]
    for event in sorted(events, key=lambda event: event["time"]):
        if event["type"] == "rollback":  # The operator has accepted the loss of saved transactions.
            highest[event["source"]] = 0, 0
            continue
        replay, sequence, watermark = history.replays[event["source"]], event["saved_sequence"], event["watermark"]
        if event["type"] == "saved":
            highest_sequence, highest_watermark = highest[event["source"]]
            yield (
                event,
                (sequence < highest_sequence or watermark < highest_watermark)
                and (f"below the earlier saved_sequence={highest_sequence}, watermark={highest_watermark}"),
            )
            highest[event["source"]] = max(sequence, highest_sequence), max(watermark, highest_watermark)
        yield (
            event,
            not replay.get_sequence(watermark) <= sequence <= len(replay.commit_timestamps)
            and (f"passed_sequence={replay.get_sequence(watermark)}, sent_count={len(replay.commit_timestamps)}"),
        )


def check_durability(history):
    """After a crash of all nodes and senders, and before any redelivery, everything acknowledged is readable."""
    for state in history.events["source_state"]:
        earlier = [
            event
            for event in history.events["saved"]
            if event["source"] == state["source"] and event["time"] < state["time"]
        ]
        for name in ["saved_sequence", "watermark"]:
            acknowledged = max(event[name] for event in earlier)
            yield state, state[name] < acknowledged and f"lost the acknowledged {name}={acknowledged}"
    for query in history.events["query"]:
        if query["role"] == "saved_state":
            yield query, query["sqlstate"] and "saved data is unreadable"


def check_exactly_once(history):
    """At the end, every transaction is saved, and redelivery has caused no anomaly."""
    for source, state in {state["source"]: state for state in history.events["source_state"]}.items():
        replay = history.replays[source]
        expected = len(replay.commit_timestamps), replay.anomaly_count
        yield (
            state,
            (state["saved_sequence"], state["anomaly_count"]) != expected
            and f"expected sequence and anomalies={expected}",
        )
    for event in history.events["progress"]:
        sources = [name for name, _, _, count, _ in event["rows"] if "modelled" not in name and int(count or 0)]
        yield event, sources and f"anomalies in sources={sources}"


def check_snapshot_report(history):
    """Each result reports one snapshot, in a notice and a parameter status, before its first row."""
    for query in history.answers:
        is_reported = query["notice_snapshot"] and query["notice_snapshot"] == query["parameter_snapshot"]
        yield query, not is_reported and "the snapshot is missing or ambiguous"


def check_staleness_limit(history):
    """An answered query was sent within max_staleness of its snapshot. A refusal names the limit and a source."""
    for query in history.events["query"]:
        limit = get_staleness_limit(query)
        if query["sqlstate"] == "72000":
            is_explained = (
                limit and f"{limit // 1_000}" in query["message"] and re.search(SOURCE_PATTERN, query["message"])
            )
            yield query, not is_explained and f"the refusal does not match limit={limit}"
        elif limit and not query["sqlstate"] and query["notice_snapshot"]:
            lag = query["send_time"] - get_snapshot(query)
            yield query, lag > limit and f"answered with lag={lag} above limit={limit}"


def check_snapshot_order(history):
    """Snapshots never decrease on a connection with the same sources, and honor min_snapshot_timestamp."""
    previous_snapshots, has_background = {}, history.events["start"][0]["background_sources"] > 0
    for query in history.snapshot_answers:
        if query["settings"].get("snapshot_name"):
            continue
        reads_background = has_background and not query["settings"].get("snapshot_sources")
        key, snapshot = (query["connection"], history.get_sources(query), reads_background), get_snapshot(query)
        lowest = max(previous_snapshots.get(key, 0), query["settings"].get("min_snapshot_timestamp") or 0)
        yield query, snapshot < lowest and f"snapshot={snapshot} is below lowest={lowest}"
        previous_snapshots[key] = snapshot


def check_repeatable_read(history):
    """A REPEATABLE READ transaction and its cursors keep one snapshot."""
    first_snapshots = {}
    for query in history.snapshot_answers:
        if query["transaction"]:
            first_snapshot = first_snapshots.setdefault(
                (query["connection"], query["transaction"]), get_snapshot(query)
            )
            yield (
                query,
                get_snapshot(query) != first_snapshot and f"the transaction began with snapshot={first_snapshot}",
            )


def check_ingest_exits(history):
    """ingest follows every failover, refuses a bad transaction with its cause, and exits 0 at the end of its input."""
    for event in history.events["ingest_exit"]:
        cause, exit_code = event["cause"], event["exit_code"]
        if cause in EXPECTED_INGEST_MESSAGES:
            is_expected = exit_code > 0 and re.search(EXPECTED_INGEST_MESSAGES[cause], event["stderr"], re.DOTALL)
        else:
            is_expected = (cause, exit_code) in [("killed", -9), ("end_of_input", 0)]
        yield event, not is_expected and "unexpected exit"


def check_background_load(history):
    """At the full rate, no snapshot has part of a transaction, or older data than an earlier one."""
    previous_values = {}
    answers = [query for query in history.events["background_query"] if not query["sqlstate"]]
    for query in sorted(answers, key=get_snapshot):
        sources = [row[0] for row in query["rows"]]
        is_complete = len(sources) == len(set(sources)) == history.events["start"][0]["background_sources"]
        yield query, not is_complete and f"the answer has sources={sources}"
        for source, hub_total, parcel_count, *counters in query["rows"]:
            yield query, hub_total != parcel_count and f"source={source} has {hub_total} != {parcel_count} parcels"
            counters = [int(value) for value in counters]
            previous = previous_values.get(source, counters)
            is_older = any(value < previous_value for value, previous_value in zip(counters, previous))
            yield query, is_older and f"source={source} has counters={counters} after {previous}"
            previous_values[source] = counters


def measure_slow_disk_lag(history, fault):
    return [
        query["send_time"] - get_snapshot(query)
        for query in history.snapshot_answers
        if query["role"] == "probe"
        and query["node"] != fault["node"]
        and fault["start_time"] < query["send_time"] < fault["time"]
    ]


def check_slow_disk(history):
    """While one node has a slow disk, the p99 lag on the other nodes is within the healthy limit."""
    for fault in history.events["slow_disk"]:
        lags = measure_slow_disk_lag(history, fault)
        lag = get_percentile(lags, 0.99) if lags else math.inf
        yield fault, lag >= LAG_LIMIT_MICROSECONDS and f"p99 lag={lag} microseconds of probe_count={len(lags)}"


def is_corrupt_read(history, event):
    """Returns whether the query read the damaged table of the damaged source, and its error names a damaged object."""
    reads_account = event.get("name") in QUERIES and "account" in QUERIES[event["name"]].tables
    return reads_account and any(
        corruption["source"] in history.get_sources(event)
        and any(name in event["message"] for name in corruption["objects"])
        for corruption in history.events["corruption"]
    )


def awaits_minimum_timestamp(history, event):
    """Returns whether no probe had reached min_snapshot_timestamp a second before the error. Other nodes' count if its own has none."""
    minimum = event.get("settings", {}).get("min_snapshot_timestamp")
    probes = [probe for probe in history.snapshot_answers if probe["role"] == "probe"]
    probes = [probe for probe in probes if probe["node"] == event["node"]] or probes
    return minimum and not any(
        probe["time"] < event["time"] - 1_000_000 and get_snapshot(probe) >= minimum for probe in probes
    )


def get_allowed_sqlstates(history, event):
    """Follows "These failures end the query" in docs/internals/query-execution.md."""
    allowed, phase_names = {"72000"}, set(history.get_phase_names(event))
    if any(
        outage["node"] == event["node"] and not outage["is_pause"]
        for outage in history.get_outages(event["connect_time"], event["time"])
    ):
        allowed |= {CONNECTION_LOST, "57P01"}
    failed_nodes = {outage["node"] for outage in history.get_outages(get_start_time(event), event["time"])}
    if len(failed_nodes) > 1 or event["node"] in failed_nodes:
        allowed |= {"55000", "40001", "57014", "57P01"}
        if event["role"] in ["table_writer", "snapshot_creator"] and "the change is stored" in event["message"]:
            allowed.add("08007")  # A majority of the nodes may have missed it. See docs/workspaces.md.
    if "initial_load" in phase_names or event["role"] == "staged":
        allowed.add("55000")
    if "reload_table" in phase_names and 'load of table "tag"' in event["message"]:
        allowed.add("55000")
    if "was dropped" in event["message"] and any(
        get_start_time(event) < drop["time"] and drop["start_time"] < event["time"]
        for drop in history.events["source_dropped"]
    ):
        allowed.add("40001")
    if "does not exist" not in event["message"] and any(
        get_start_time(event) < outage["time"]
        and outage["start_time"] < event["time"]
        and outage.get("node") in (None, event["node"])
        for outage in history.events["store_outage"]
    ):
        allowed.add("58030")  # See "The object store is down" in docs/operations.md.
    if any(source in event["message"] for source in history.get_reloaded_kafka_sources(event)):
        allowed.add("55000")
    if "cannot load version" in event["message"] and get_staleness_limit(event):
        if event["time"] - event["send_time"] >= CATALOG_TIMEOUT_MICROSECONDS and phase_names - {"healthy"}:
            allowed.add("55000")
    if event["sqlstate"] == "57014" and awaits_minimum_timestamp(history, event):
        allowed.add("57014")
    if event["role"] == "table_writer":
        allowed |= {"40001"} | ({"08007"} if "58030" in allowed else set())
    if snapshot := history.named_snapshots.get(event.get("settings", {}).get("snapshot_name")):
        is_during_load = {"initial_load", "reload_table"} & set(history.get_phase_names(snapshot))
        is_explained = is_during_load or history.get_reloaded_kafka_sources(snapshot)
        if "load" in event["message"] and snapshot["state"] == "partial" and is_explained:
            allowed.add("55000")
        drops = history.events["snapshot_drop"]
        if any(drop["name"] == snapshot["name"] and drop["time"] < event["time"] for drop in drops):
            allowed.add("42704")
    if any(name.startswith("corrupt_") for name in phase_names) and is_corrupt_read(history, event):
        allowed.add("XX001")
    if reads_lost_snapshot(history, event):
        allowed.add("55000")
    # Until `admin recover`, a source can need a checkpoint that the copy lacks. Writable tables and snapshots cannot.
    reads_sources = not snapshot and event.get("name") not in ["entries", "write"]
    if "put_back_store_copy" in phase_names and "is missing from the object store" in event["message"] and reads_sources:
        allowed.add("XX001")
    return allowed


def check_errors(history):
    """Each error has a documented cause. In particular, the failure of one node other than the gateway causes none."""
    event_types = ["query", "background_query", "utility_error", "table_write", "table_read"]
    event_types += ["snapshot_command", "snapshot_states"]
    for event in (event for event_type in event_types for event in history.events[event_type]):
        if event["sqlstate"]:
            yield event, event["sqlstate"] not in get_allowed_sqlstates(history, event) and "unexpected error"


def check_new_snapshots(history):
    """A Kafka source asks for a new snapshot only if a restart of Debezium has damaged a transaction."""
    for event in history.events["new_snapshot"]:
        has_intact_source = event["errors"].keys() - set(event["damaged_sources"])
        yield event, bool(has_intact_source) and "no damaged transaction justifies the new snapshot"


def check_memory_bound(history):
    """A node's anonymous memory stays within --memory."""
    for event in history.events["memory"]:
        bound = event.get("bound_bytes", history.events["start"][0]["memory_bytes"])
        yield event, event["anonymous_bytes"] > bound and f"above memory_bytes={bound}"


def get_percentile(values, fraction):
    return sorted(values)[int(fraction * len(values))]


def measure_healthy_lag(history, role="probe"):
    """Returns each healthy probe's lag at its send time, and the part of it in which the generator sent nothing."""
    lags, generator_lags = [], []
    for query in history.snapshot_answers:
        if query["role"] == role and history.get_phase_names(query) == ["healthy"]:
            send_time = query["send_time"]
            lags.append(send_time - get_snapshot(query))
            heartbeats = [history.replays[source].heartbeat_timestamps for source in history.permanent_sources]
            generator_lags.append(
                send_time - min(times[bisect.bisect_right(times, send_time) - 1] for times in heartbeats if times)
            )
    return lags, generator_lags


def check_healthy_lag(history):
    """The p99 lag is under 50 ms while healthy."""
    lags, _ = measure_healthy_lag(history)
    # A probe that was refused or failed has no lag within the limit.
    lags += [
        math.inf
        for query in history.events["query"]
        if query["role"] == "probe" and query["sqlstate"] and history.get_phase_names(query) == ["healthy"]
    ]
    lag = get_percentile(lags, 0.99) if lags else math.inf
    yield history.events["start"][0], lag >= LAG_LIMIT_MICROSECONDS and f"p99 lag={lag} microseconds"


def check_storage_coverage(history):
    """The modelled tables had data files, rewrites and index runs."""
    start = history.events["start"][0]
    for name in ["rewrite_count", "file_count", "index_bytes"]:
        yield start, not any(event[name] for event in history.events["statistics"]) and f"{name} stayed 0"


def check_coverage(history):
    """The run recovered from every fault, and had a corrupt read and answers to each query."""
    start = history.events["start"][0]
    is_complete = history.events["end"] and not history.events["aborted"]
    yield (history.events["aborted"] or [start])[0], not is_complete and "the run or a client did not complete"
    if history.events["corruption"]:
        has_corrupt_read = any(query["sqlstate"] == "XX001" for query in history.events["query"])
        yield start, not has_corrupt_read and "no query read a corrupt block"
    for corruption in history.events["corruption"]:
        yield corruption, not corruption["objects"] and "no file was damaged"
    if start["background_sources"]:
        has_answer = any(not query["sqlstate"] for query in history.events["background_query"])
        yield start, not has_answer and "no answer from the background load"
    expected_names = {name for name, query in QUERIES.items() if query.feature in [None, *history.features]}
    unanswered = expected_names - {query["name"] for query in history.answers}
    yield start, unanswered and f"no answer to queries={sorted(unanswered)}"


CHECKS = [
    check_exact_prefix,
    check_acknowledgements,
    check_durability,
    check_exactly_once,
    check_snapshot_report,
    check_staleness_limit,
    check_snapshot_order,
    check_repeatable_read,
    check_ingest_exits,
    check_background_load,
    check_writable_tables,
    check_named_snapshots,
    check_snapshot_states,
    check_put_back_report,
    check_feature_coverage,
    check_slow_disk,
    check_errors,
    check_new_snapshots,
    check_memory_bound,
    check_healthy_lag,
    check_storage_coverage,
    check_coverage,
]
# These need an idle machine, or large tables.
FULL_RUN_CHECKS = [check_slow_disk, check_healthy_lag, check_storage_coverage]
