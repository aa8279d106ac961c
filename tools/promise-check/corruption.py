"""Corrupts the only copies of one source's account files under load, and then puts good copies back."""

import signal
from pathlib import Path

from local_cluster import wait_until

ACCOUNT_FILE_MARKER = b"in_transit"  # A dictionary entry of account.status, which no other modelled table contains.


def invert_bytes(data, offsets, byte_count=16):
    data = bytearray(data)
    for offset in offsets:
        data[offset : offset + byte_count] = bytes(value ^ 0xFF for value in data[offset : offset + byte_count])
    return data


def corrupt_account_files(scenario, choose_fractions):
    """choose_fractions returns the offsets to damage in one file, as fractions of its size."""
    source, *other_sources = scenario.random.sample(scenario.sources, len(scenario.sources))
    source_id = scenario.fetch_rows(f"SELECT source_id FROM system.sources WHERE name = '{source}'")[0][0]
    store, prefix, originals = scenario.cluster.store, f"{scenario.cluster.prefix}/sources/{source_id}", {}

    def is_answered(node, name, **settings):
        with scenario.open_session("corruption", node) as session:
            session.change_settings(**settings)
            return not session.run_query(name, staleness_hint="500ms").sqlstate

    with scenario.restart_nodes(scenario.cluster.nodes, signal.SIGTERM):
        for key in store.list_keys(prefix):
            if key.endswith((".flush", ".rewrite")) and ACCOUNT_FILE_MARKER in (data := store.read_object(key)):
                originals[key] = data
                offsets = [int(len(data) * fraction) for fraction in choose_fractions()]
                store.write_object(key, invert_bytes(data, offsets))
                for node in scenario.cluster.nodes:
                    for cached_path in Path(node["data_directory"]).glob(f"object-cache/**/{source_id}/{Path(key).name}"):
                        cached_path.unlink()
        scenario.events.append_event("corruption", source=source, objects=[Path(key).name for key in originals])
    for node in scenario.cluster.nodes:
        wait_until(
            lambda: is_answered(node, "counters", snapshot_sources=source),
            f"fresh answer from an undamaged table of source={source}",
            scenario.options.recovery_timeout,
        )
        is_answered(node, "status_totals", snapshot_sources=",".join(other_sources))
        is_answered(node, "account_export", snapshot_sources=source)
    for key in originals.keys() & store.list_keys(prefix):
        store.write_object(key, originals[key])
    for node in scenario.cluster.nodes:
        wait_until(
            lambda: is_answered(node, "account_export", snapshot_sources=source),
            f"repair of source={source}",
            scenario.options.recovery_timeout,
        )
