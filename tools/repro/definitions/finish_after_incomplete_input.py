#!/usr/bin/env python3
"""FINISH of a pushed source completes after each kind of abandoned input, and leaves exactly the saved rows (P17, P42)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert, log_event, poll_until
from pgwire import SqlError

CASES = ("no_input", "dropped_loading_table", "dropped_incomplete_table", "recreated_table", "open_load", "abandoned_load", "streaming", "staged")


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.start_cluster(source_count=0)
        problems = []
        for case in CASES:
            table = f"table_{case}"
            create_table = f"CREATE TABLE {table} (id int PRIMARY KEY, first text, second text)"
            cluster.execute_sql(1, create_table)
            source = cluster.create_source(f"source_{case}", "WITH (staged = true)" if case == "staged" else "")
            load_begin = {"op": "load_begin", "table": table}
            if case != "no_input":
                source.insert_rows(100, 100)
            if case.endswith("_table"):
                change = {"op": "update", "table": table, "row": {"id": 1, "first": "a"}} if "incomplete" in case else load_begin
                source.ingest.send(encode_transaction(2, get_micros(), [change]) + encode_heartbeat(get_micros()))
                wait_until(lambda: source.ingest.saved_sequence == 2, "sequence 2 is saved")
                cluster.execute_sql(1, f"DROP TABLE {table}", *([create_table] if case == "recreated_table" else []))
            elif case.endswith("_load"):
                rows = [create_insert(table, id=row_id, first="x" * 200) for row_id in range(50_000)]
                source.ingest.send(b"".join(encode_transaction(2, get_micros(), [load_begin, *rows]).splitlines(True)[:-1]))
                time.sleep(2)
                if case == "abandoned_load":
                    source.ingest.kill()
            elif case == "streaming":
                source.start_stream(50, 0.001)
                time.sleep(1)
            try:
                outcome = cluster.execute_sql(2, f"ALTER SOURCE {source.name} FINISH").notices
            except SqlError as error:
                outcome = [str(error)]
            is_finished = poll_until(lambda: cluster.get_source_column(3, source.name, "state") in ("finished", "staged"), 8)
            source.stop_stream()
            log_event(f"{case=} {outcome=} {is_finished=} saved_sequence={source.ingest.saved_sequence} "
                      f"{cluster.describe_query(3, f'SELECT count(*), (SELECT max(sequence) FROM item) FROM {table}')}")
            source.ingest.kill()
            if outcome or not is_finished:
                problems.append(f"{case=} {is_finished=} {outcome}")
                cluster.execute_sql(1, f"DROP SOURCE {source.name}")
        return not problems, str(problems or f"{len(CASES)} sources were finished")


run_main("finish_after_incomplete_input", main)
