#!/usr/bin/env python3
"""Each of 32 sources stores 22 KB of text in every column of 150 tables with 40 text columns. No heap may run out (P74).

--control stores 250 rows instead of 260, which get a dictionary and no symbol table. The node has memory = "1g".
"""

from stress_support import IS_CONTROL
from cluster import encode_json, get_micros, run_main
from fault_cluster import create_fault_cluster, log_event, poll_until, start_thread

SOURCE_COUNT, TABLE_COUNT, COLUMN_COUNT, ROW_COUNT = 32, 150, 40, 250 if IS_CONTROL else 260


def encode_rows() -> list[bytes]:
    return [encode_json({"id": row_id, **{f"c{index}": f"{row_id} " + "parcel " * 12 for index in range(COLUMN_COUNT)}}).encode()
            for row_id in range(ROW_COUNT)]


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        cluster.start_cluster(node_count=1, source_count=0)
        columns, rows = ", ".join(f"c{index} text" for index in range(COLUMN_COUNT)), encode_rows()
        cluster.execute_sql(1, ";".join(f"CREATE TABLE t{index} (id int PRIMARY KEY, {columns})" for index in range(TABLE_COUNT)))
        for source_index in range(SOURCE_COUNT):
            cluster.execute_sql(1, f"CREATE SOURCE shard_{source_index}")
            ingest = cluster.open_ingest(f"shard_{source_index}")

            def send_tables() -> None:
                for index in range(TABLE_COUNT):
                    ingest.send(b'{"op":"begin","sequence":%d,"commit_timestamp":%d}\n%s{"op":"commit"}\n' % (
                        index + 1, get_micros(), b"".join(b'{"op":"insert","table":"t%d","row":%s}\n' % (index, row) for row in rows)))

            start_thread(send_tables)
            poll_until(lambda: ingest.saved_sequence == TABLE_COUNT or cluster.processes[1].poll() is not None, 90)
            ingest.process.kill()
            error_lines = [line for line in (cluster.directory / "node-1.log").read_text().splitlines()
                           if "OutOfMemoryError" in line or "Stopping the node" in line]
            if error_lines or ingest.saved_sequence < TABLE_COUNT:
                return False, f"{source_index=} saved_sequence={ingest.saved_sequence} exit_status={cluster.processes[1].poll()} {error_lines[:3]}"
            if source_index % 8 == 7:
                log_event(f"loaded {source_index=}")
        return True, f"loaded source_count={SOURCE_COUNT}"


run_main("symbol_tables_exhaust_heap", main)
