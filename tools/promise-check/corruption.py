"""Corrupts the only copies of one source's account files under load, and then puts good copies back."""

import shutil
import signal

from local_cluster import wait_until

ACCOUNT_FILE_MARKER = b"in_transit"  # A dictionary entry of account.status, which no other modelled table contains.


def invert_bytes(path, offset, byte_count=16):
    with open(path, "r+b") as file:
        file.seek(offset)
        inverted = bytes(value ^ 0xFF for value in file.read(byte_count))
        file.seek(offset)
        file.write(inverted)


def corrupt_account_files(scenario, choose_fractions):
    """choose_fractions returns the offsets to damage in one file, as fractions of its size."""
    source, *other_sources = scenario.random.sample(scenario.sources, len(scenario.sources))
    source_id = scenario.fetch_rows(f"SELECT source_id FROM system.sources WHERE name = '{source}'")[0][0]
    backup_paths = {}

    def is_answered(node, name, **settings):
        with scenario.open_session("corruption", node) as session:
            session.change_settings(**settings)
            return not session.run_query(name, staleness_hint="500ms").sqlstate

    with scenario.restart_nodes(scenario.cluster.nodes, signal.SIGTERM):
        for path in (scenario.cluster.directory / "objects/sources" / source_id).iterdir():
            if path.suffix in (".flush", ".rewrite") and ACCOUNT_FILE_MARKER in path.read_bytes():
                backup_paths[path] = shutil.copy(path, scenario.options.record_directory / f"backup-{path.name}")
                for fraction in choose_fractions():
                    invert_bytes(path, int(path.stat().st_size * fraction))
        scenario.events.append_event("corruption", source=source, objects=[path.name for path in backup_paths])
    for node in scenario.cluster.nodes:
        wait_until(
            lambda: is_answered(node, "counters", snapshot_sources=source),
            f"fresh answer from an undamaged table of source={source}",
            scenario.options.recovery_timeout,
        )
        is_answered(node, "status_totals", snapshot_sources=",".join(other_sources))
        is_answered(node, "account_export", snapshot_sources=source)
    for path, backup_path in backup_paths.items():
        if path.exists():
            backup_path.replace(path)
        else:
            backup_path.unlink()
    for node in scenario.cluster.nodes:
        wait_until(
            lambda: is_answered(node, "account_export", snapshot_sources=source),
            f"repair of source={source}",
            scenario.options.recovery_timeout,
        )
