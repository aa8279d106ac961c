"""Falsifications of a record. Each changes one kind of event, and names the check that must then fail."""

from datetime import timedelta

from history import EPOCH, History, get_snapshot
import feature_promises
import promises


def shift_snapshot(query, microseconds):
    text = (EPOCH + timedelta(microseconds=get_snapshot(query) + microseconds)).isoformat(" ")
    return {"notice_snapshot": text, "parameter_snapshot": text}


def increment_last_value(query):
    *rows, last_row = query["rows"]
    return {"rows": [*rows, [*last_row[:-1], str(int(last_row[-1]) + 1)]]}


def replace_state(listing, name, state):
    return {"rows": [[name, state, None] if row[0] == name else row for row in listing["rows"]]}


def add_write(read, write_id):
    return {"rows": [*read["rows"], [str(write_id), "3"]], "head_count": read["head_count"] + 1}


def remove_write(read, write_id):
    return {"rows": [row for row in read["rows"] if row[0] != str(write_id)], "head_count": read["head_count"] - 1}


def select_answers(**fields):
    return lambda event: (
        event["type"] == "query" and not event["sqlstate"] and event["rows"] and fields.items() <= event.items()
    )


def select_events(event_type, **fields):
    return lambda event: event["type"] == event_type and fields.items() <= event.items()


# (description, the check, which events qualify, the new fields of the last one that does)
MUTATIONS = [
    ("part of a transaction", promises.check_exact_prefix, select_answers(name="counters"), increment_last_value),
    (
        "a wrong exported value",
        promises.check_exact_prefix,
        select_answers(name="account_export"),
        increment_last_value,
    ),
    (
        "a missing row",
        promises.check_exact_prefix,
        select_answers(name="all_tables"),
        lambda e: {"rows": e["rows"][1:]},
    ),
    (
        "a repeated row",
        promises.check_exact_prefix,
        select_answers(name="lookup"),
        lambda e: {"rows": e["rows"] + e["rows"][:1]},
    ),
    (
        "old rows with a newer snapshot",
        promises.check_exact_prefix,
        select_answers(name="join"),
        lambda e: shift_snapshot(e, 100_000),
    ),
    ("a decreasing watermark", promises.check_acknowledgements, select_events("saved"), lambda e: {"watermark": 1}),
    (
        "an unsent transaction saved",
        promises.check_acknowledgements,
        select_events("saved"),
        lambda e: {"saved_sequence": 1 << 40},
    ),
    (
        "a lost transaction",
        promises.check_durability,
        select_events("source_state"),
        lambda e: {"saved_sequence": e["saved_sequence"] - 1},
    ),
    (
        "a change applied twice",
        promises.check_exactly_once,
        select_events("source_state"),
        lambda e: {"anomaly_count": e["anomaly_count"] + 1},
    ),
    ("no snapshot notice", promises.check_snapshot_report, select_answers(), lambda e: {"notice_snapshot": None}),
    (
        "a stale answer",
        promises.check_staleness_limit,
        select_answers(staleness_hint="200ms"),
        lambda e: {"send_time": get_snapshot(e) + 200_001},
    ),
    (
        "a decreasing snapshot",
        promises.check_snapshot_order,
        select_answers(role="saved_state"),
        lambda e: shift_snapshot(e, e["settings"]["min_snapshot_timestamp"] - get_snapshot(e) - 1),
    ),
    (
        "a new snapshot in a transaction",
        promises.check_repeatable_read,
        select_answers(role="transaction", name="join"),
        lambda e: shift_snapshot(e, 1),
    ),
    (
        "a failed sender",
        promises.check_ingest_exits,
        select_events("ingest_exit", cause="end_of_input"),
        lambda e: {"exit_code": 1},
    ),
    (
        "an internal error",
        promises.check_errors,
        select_answers(role="probe"),
        lambda e: {"sqlstate": "XX000", "message": "internal error"},
    ),
    (
        "a timeout although the snapshot had passed min_snapshot_timestamp",
        promises.check_errors,
        select_answers(role="saved_state"),
        lambda e: {"sqlstate": "57014", "message": "timeout", "settings": {"min_snapshot_timestamp": 1}},
    ),
    (
        "a refusal for an old catalog without max_staleness",
        promises.check_errors,
        select_answers(role="saved_state"),
        lambda e: {"sqlstate": "55000", "message": "cannot load version 2", "time": e["time"] + 1_000_000},
    ),
    ("too much memory", promises.check_memory_bound, select_events("memory"), lambda e: {"anonymous_bytes": 1 << 50}),
    ("an incomplete run", promises.check_coverage, select_events("end"), lambda e: {"type": "aborted"}),
]
BACKGROUND_MUTATIONS = [
    (
        description,
        promises.check_background_load,
        select_events("background_query", sqlstate=None),
        lambda e, index=index: {"rows": [[*row[:index], "0", *row[index + 1 :]] for row in e["rows"]]},
    )
    for description, index in [("part of a background transaction", 2), ("older background data", 4)]
]
SLOW_DISK_MUTATION = (
    "no answer during a slow disk",
    promises.check_slow_disk,
    select_events("slow_disk"),
    lambda e: {"start_time": e["time"]},
)
FEATURE_MUTATIONS = {
    "indexes": [
        (f"a wrong row of {name}", promises.check_exact_prefix, select_answers(name=name), increment_last_value)
        for name in ["revision_range", "note_lookup"]
    ],
    "scan_workers": [
        (
            "a wrong total from scan workers",
            promises.check_exact_prefix,
            select_answers(role="long_scan", name="all_tables"),
            increment_last_value,
        )
    ],
    "writable_tables": [
        (description, feature_promises.check_writable_tables, select_events("table_read", sqlstate=None), get_fields)
        for description, get_fields in [
            ("a lost write", lambda e: {"rows": e["rows"][1:], "head_count": e["head_count"] - 1}),
            ("part of a write", increment_last_value),
            ("a lost update", lambda e: {"head_count": e["head_count"] - 1}),
            ("an unsent write", lambda e: {"rows": [["1", "3"], *e["rows"]], "head_count": e["head_count"] + 1}),
            ("a write that is visible before its COMMIT", lambda e: {"send_time": 0, "time": 0}),
        ]
    ]
    + [("a wrong saved row", promises.check_exact_prefix, select_answers(role="table_writer"), increment_last_value)]
    + [
        (
            "an unconfirmed commit without an outage",
            promises.check_errors,
            select_events("table_write", sqlstate=None),
            lambda e: {"sqlstate": "08007", "message": "the change is stored", "send_time": 1, "time": 2},
        )
    ],
    "named_snapshots": [
        (description, check, select_answers(role="stored_results", name="counters"), get_fields)
        for description, check, get_fields in [
            ("a moved named snapshot", feature_promises.check_named_snapshots, lambda e: shift_snapshot(e, 1)),
            ("a lost named snapshot", feature_promises.check_named_snapshots, lambda e: {"sqlstate": "42704"}),
            ("a changed named snapshot", promises.check_exact_prefix, increment_last_value),
        ]
    ]
    + [
        (
            "the failure of the first named snapshot",
            feature_promises.check_snapshot_states,
            select_events("snapshot_states"),
            lambda e: replace_state(e, min(name for name, state, _ in e["rows"] if state != "failed"), "failed"),
        )
    ],
}
NEW_SNAPSHOT_MUTATION = (
    "a new snapshot without damage",
    promises.check_new_snapshots,
    select_events("new_snapshot"),
    lambda e: {"errors": {"kafka_postgres_01": "restarted inside transaction 1,"}, "damaged_sources": []},
)
FEATURE_COVERAGE_MUTATION = (
    "a feature that no query used",
    feature_promises.check_feature_coverage,
    select_events("start"),
    lambda e: {"features": [*e["features"], "unused"]},
)


def create_source_mutation(source):
    def decrement_counter(query):
        rows = [[*row[:2], str(int(row[2]) - 2)] if row[:2] == [source, "0"] else row for row in query["rows"]]
        return {"rows": rows}

    return f"an old counter of {source}", promises.check_exact_prefix, select_answers(role="probe"), decrement_counter


def create_put_back_mutations(history):
    """Falsifies the first events after the last put-back, with the writes and snapshots that are nearest to its copy."""
    put_back = history.events["put_back"][-1]

    def select_first(event_type, **fields):
        events = filter(select_events(event_type, **fields), history.events[event_type])
        first = next((event for event in events if event.get("send_time", event["time"]) > put_back["time"]), None)
        return lambda event: event is first

    missing_object = {"sqlstate": "XX001", "message": "an object is missing from the object store"}
    if "writable_tables" in history.features:
        writes = [write for write in history.events["table_write"] if write["commit_time"] and not write["sqlstate"]]
        copied_id = [write["parameter"] for write in writes if write["time"] < put_back["copy_time"]][-1]
        lost_id = next(write["parameter"] for write in writes if write["commit_time"] > put_back["copy_time"])
        check, is_first_read = feature_promises.check_writable_tables, select_first("table_read", sqlstate=None)
        yield "the loss of the copy's last write", check, is_first_read, lambda e: remove_write(e, copied_id)
        yield "a write that followed the copy", check, is_first_read, lambda e: add_write(e, lost_id)
        yield "a missing file of a writable table", promises.check_errors, is_first_read, lambda e: missing_object
    if "named_snapshots" in history.features:
        lost_name = feature_promises.list_lost_snapshots(history, put_back)[-1]
        yield (
            "a ready snapshot that followed the copy",
            feature_promises.check_snapshot_states,
            select_first("snapshot_states"),
            lambda e: replace_state(e, lost_name, "ready"),
        )
        is_first_read = select_first("query", role="stored_results", sqlstate=None)
        yield "a missing file of a named snapshot", promises.check_errors, is_first_read, lambda e: missing_object
        yield (
            "the refusal of a snapshot that the copy has",
            feature_promises.check_named_snapshots,
            is_first_read,
            lambda e: {"sqlstate": "55000", "message": "it followed the copy of object_store that was put back"},
        )
    if {"writable_tables", "named_snapshots"} & set(history.features):
        check = feature_promises.check_put_back_report
        yield "an empty report of a put-back", check, select_first("recovery_report"), lambda e: {"output": ""}


def create_replacements(events):
    """Yields (description, check, event index, falsified event) for each mutation."""
    mutations = MUTATIONS + BACKGROUND_MUTATIONS * bool(events[0]["background_sources"])
    mutations += [create_source_mutation(source) for source in events[0]["sources"] if "modelled" not in source]
    mutations += [mutation for feature in events[0]["features"] for mutation in FEATURE_MUTATIONS[feature]]
    mutations += [FEATURE_COVERAGE_MUTATION]
    mutations += [SLOW_DISK_MUTATION] * any(event["type"] == "slow_disk" for event in events)
    mutations += [NEW_SNAPSHOT_MUTATION] * any(event["type"] == "new_snapshot" for event in events)
    if any(event["type"] == "put_back" for event in events):
        mutations += create_put_back_mutations(History(events, {}))
    for description, check, is_selected, get_fields in mutations:
        index = next((index for index in reversed(range(len(events))) if is_selected(events[index])), None)
        if index is None:
            raise SystemExit(f"the record is incomplete: it has no event for mutation={description!r}")
        yield description, check, index, {**events[index], **get_fields(events[index])}
