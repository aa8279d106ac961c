#!/usr/bin/env python3
"""After `admin recover`, the transactions that are sent again are resolved under DDL that originally followed them.

Sequence 2 is saved, DDL then reuses a name, and the log is lost. After the steps of docs/recovery.md, each query must return its
earlier rows, or the sender must be refused, and succeed with the current names. --control runs the DDL before sequence 2, and declares that.
"""

import time

from procedures import IS_CONTROL, get_http_address, run_command

from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert, log_event

DDL = ["ALTER TABLE product RENAME price TO old_price; ALTER TABLE product ADD price int",
       "ALTER TABLE event RENAME TO event_archive; CREATE TABLE event (id int PRIMARY KEY)"]
QUERIES = ["SELECT id, old_price, price FROM product ORDER BY 1", "SELECT id FROM event_archive ORDER BY 1", "SELECT id FROM event ORDER BY 1"]


def create_transaction(sequence: int, column_name: str = "price", table_name: str = "event") -> bytes:
    changes = [create_insert("product", id=sequence, **{column_name: 10 * sequence}), create_insert(table_name, id=sequence)]
    return encode_transaction(sequence, get_micros(), changes) + encode_heartbeat(get_micros())


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.start_cluster(node_count=1, source_count=0)
        cluster.execute_sql(1, "CREATE TABLE product (id int PRIMARY KEY, price int)", "CREATE TABLE event (id int PRIMARY KEY)",
                            "CREATE SOURCE shop")
        ingest = cluster.open_ingest("shop")
        ingest.send(create_transaction(1))
        wait_until(lambda: ingest.saved_sequence == 1, "sequence 1 is saved")
        time.sleep(13)  # A checkpoint then has sequence 1.
        if IS_CONTROL:
            cluster.execute_sql(1, *DDL, *(f"ALTER TABLE {table} SET SOURCE shop MIGRATED AT SEQUENCE 2" for table in ("product", "event")))
        ingest.send(lost_transaction := create_transaction(2))
        wait_until(lambda: ingest.saved_sequence == 2, "sequence 2 is saved")
        if not IS_CONTROL:
            cluster.execute_sql(1, *DDL)
        expected_results = [cluster.query_at(1, ingest.watermark, sql).rows for sql in QUERIES]
        ingest.kill()
        cluster.kill_nodes(1)
        cluster.wipe_nodes(1)
        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        status, output = run_command("admin", "recover", "--server", get_http_address(cluster, 1))
        require(status == 0 and "from sequence 2" in output, f"expected the loss of sequence 2: {output}")
        ingest = cluster.open_ingest("shop")
        ingest.send(lost_transaction + encode_heartbeat(timestamp := get_micros()))
        if ingest.finish() != 0:
            if IS_CONTROL or "MIGRATED AT SEQUENCE" not in ingest.get_stderr():
                return False, f"the sender was refused: {ingest.get_stderr()}"
            ingest = cluster.open_ingest("shop")
            ingest.send(create_transaction(2, "old_price", "event_archive") + encode_heartbeat(timestamp := get_micros()))
            require(ingest.finish() == 0, f"the current names were refused: {ingest.get_stderr()}")
        mismatches = [f"{sql} has {rows=} and {expected_rows=}" for sql, expected_rows in zip(QUERIES, expected_results)
                      if (rows := cluster.query_at(1, timestamp, sql).rows) != expected_rows]
        for mismatch in mismatches:
            log_event(mismatch)
        return not mismatches, f"mismatch_count={len(mismatches)} {mismatches[:1]}"


run_main("resend_after_recovery_uses_later_names", main)
