#!/usr/bin/env python3
"""Senders whose rights need confirmation keep saving through a 100 s stall of S3, and checkpoints resume afterwards (P77).

--control sends as the superuser, whose rights need no confirmation.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))
from procedures import IS_CONTROL, run_backup
from store_fault_history import RandomFaultHandler
from cluster import Ingest, get_micros, run_main
from fault_cluster import INGEST_OFFSET, create_fault_cluster, log_event

STALL_SECONDS = 100


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.enable_s3()
        for proxy in cluster.s3_proxies.values():
            proxy.RequestHandlerClass = RandomFaultHandler
        sources = cluster.start_cluster(source_count=3)
        cluster.execute_sql(1, "CREATE USER loader")
        addresses = ",".join(f"127.0.0.1:{cluster.get_port(node_id, INGEST_OFFSET)}" for node_id in cluster.processes)
        for source in sources:
            cluster.execute_sql(1, f"GRANT INGEST ON SOURCE {source.name} TO loader")
            source.ingest.kill()
            source.ingest = Ingest(addresses, source.name, *(() if IS_CONTROL else ("--user", "loader")))
            cluster.ingests.append(source.ingest)
            source.insert_rows(5000)
            source.start_stream(20, 0.05)
        for proxy in cluster.s3_proxies.values():
            proxy.fault = 1, ["stalled"]
        max_lag_micros = 0
        for second in range(STALL_SECONDS):
            time.sleep(1)
            lags_micros = [get_micros() - source.ingest.watermark for source in sources]
            max_lag_micros = max(max_lag_micros, *lags_micros)
            if max(lags_micros) > 3_000_000:
                log_event(f"{second=} {lags_micros=}")
        for path in cluster.directory.glob("node-*.log"):
            log_event(f"{path.name} reports {path.read_text().count('Closing the ingest connection')} closed ingest connections")
        for proxy in cluster.s3_proxies.values():
            proxy.fault = None
        backup_status, _ = run_backup(cluster)
        cluster.require_exact_result(1, 2, 3)
        return max_lag_micros < 5_000_000 and backup_status == 0, f"{max_lag_micros=} {backup_status=}"


run_main("long_stall_with_restricted_sender", main)
