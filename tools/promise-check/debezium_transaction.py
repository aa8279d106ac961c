"""Decides from Debezium's records alone whether a restart has damaged a transaction."""

import json


def is_intact(records, transaction_id):
    """Returns whether the records, each [key, value, header names], have one count and each change once, with one number."""
    change_counts, first_ids, changes_by_order, header_names_by_change = set(), set(), {}, {}
    for key, value, header_names in records:
        payload = value["payload"]
        transaction = payload if "status" in payload else payload.get("transaction") or {"id": ""}
        if not f"{transaction['id']}:".startswith(f"{transaction_id}:"):
            continue
        order = transaction.get("total_order")
        if order == 1 or payload.get("status") == "BEGIN":
            first_ids.add(transaction["id"])  # PostgreSQL's ids end in the record's LSN.
        if payload.get("status") == "END":
            change_counts.add(payload["event_count"])
        elif order:
            source = payload["source"]
            change = json.dumps([transaction["id"], source.get("pos"), source.get("row"), payload["op"], key])
            header_names_by_change[change] = header_names
            if changes_by_order.setdefault(order, change) != change:
                return False
    all_names = [name for names in header_names_by_change.values() for name in names]
    has_whole_key_updates = all_names.count("__debezium.newkey") == all_names.count("__debezium.oldkey")
    return change_counts == {len(header_names_by_change)} != {0} and len(first_ids) == 1 and has_whole_key_updates
