#!/usr/bin/env python3
"""P3: a Kafka source shows a semi-synchronous commit that no replica has acknowledged, and that MySQL's own sessions do not see.

The table must equal MySQL's while the commit waits, and after it has ended. `--control` leaves commits asynchronous.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require, wait_until
from debezium_source import WRONG, Case, Outcome, run_cases


def check_unacknowledged(case: Case) -> Outcome:
    case.create_mysql("CREATE TABLE item (id int PRIMARY KEY)", "INSERT INTO item VALUES (1)", "INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'")
    case.start_mirroring()
    case.database.is_heartbeat_paused = True
    time.sleep(0.5)
    if case.has_trigger:
        # Without a replica, commits wait only if wait_no_replica is ON when the plugin is enabled.
        case.execute_sql("SET GLOBAL rpl_semi_sync_source_wait_no_replica = OFF, GLOBAL rpl_semi_sync_source_timeout = 3600000, GLOBAL rpl_semi_sync_source_enabled = ON")
        case.database.is_heartbeat_paused = False
        require(not case.wait_for_watermark(get_micros() + 500_000), "the source follows a semi-synchronous server")
        case.database.is_heartbeat_paused = True
        time.sleep(0.5)
        case.execute_sql("SET GLOBAL rpl_semi_sync_source_enabled = OFF, GLOBAL rpl_semi_sync_source_wait_no_replica = ON, GLOBAL rpl_semi_sync_source_enabled = ON")
    writer = threading.Thread(target=case.execute_sql, args=("INSERT INTO item VALUES (2)",), daemon=True)
    writer.start()
    wait_until(lambda: len(case.read_payloads("shop.item")) == 2, "Debezium has sent the commit")
    case.database.is_heartbeat_paused = False
    time.sleep(3)
    require(writer.is_alive() == case.has_trigger, "the commit waits for a replica")
    expected_rows, actual_rows = sorted(case.execute_sql("TABLE item")), sorted(case.query_mirror("TABLE item"))
    if actual_rows != expected_rows:
        return Outcome(WRONG, f"database={expected_rows} mirror={actual_rows}")
    case.execute_sql("SET GLOBAL rpl_semi_sync_source_enabled = OFF")
    writer.join()
    return case.compare_rows("SELECT * FROM item")


run_cases("semi_synchronous_commit_is_visible", [check_unacknowledged], accepts_refusal=False)
