#!/usr/bin/env python3
"""While one node's S3 requests stall and the other two nodes' succeed, every source must continue to save (P69, P71).

The stalled node leads a busy source. The script measures the lag of another source. --delay forwards each request after that many
seconds; below the socket timeout of 20 s, no request fails. --writes-only delays only PUT.
--control answers with status 503 at once instead.
"""

import argparse
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, run_main
from fault_cluster import ModelSource, S3Proxy, S3RequestHandler, create_fault_cluster, log_event, start_thread

MAX_LAG_SECONDS = 20
TRANSACTIONS_PER_SECOND = 5000


class DelayedRequestHandler(S3RequestHandler):
    delay_seconds = 0.0
    delayed_proxy: S3Proxy | None = None

    def parse_request(self) -> bool:
        is_valid = super().parse_request()
        if self.server is self.delayed_proxy and (self.command == "PUT" or "--writes-only" not in sys.argv):
            time.sleep(self.delay_seconds)
        return is_valid


def send_transactions(source: ModelSource) -> None:
    """Each transaction ends with a heartbeat, so the log gets as many entries as from 25 sources with a heartbeat every 5 ms."""
    while not source.cluster.is_stopped:
        deadline = time.monotonic() + 100 / TRANSACTIONS_PER_SECOND
        source.ingest.send(b"".join(source.generate_transaction([row_id]) for row_id in range(100)))
        time.sleep(max(0.0, deadline - time.monotonic()))


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--delay", type=float, default=3600)
    parser.add_argument("--seconds", type=int, default=75)
    parser.add_argument("--writes-only", action="store_true")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.enable_s3()
        for proxy in cluster.s3_proxies.values():
            proxy.RequestHandlerClass = DelayedRequestHandler
        busy, other = cluster.start_cluster(source_count=2)
        for source in (busy, other):
            source.insert_rows(100, 100)
        other.start_stream(1, 0.02)
        start_thread(send_transactions, busy)
        time.sleep(8)
        node_id = int(cluster.get_source_column(1, busy.name, "leader_node_id"))
        if options.control:
            cluster.s3_proxies[node_id].fault = "unavailable"
        else:
            DelayedRequestHandler.delay_seconds, DelayedRequestHandler.delayed_proxy = options.delay, cluster.s3_proxies[node_id]
        lags = []
        for second in range(options.seconds):
            time.sleep(1)
            lags.append((get_micros() - other.ingest.watermark) // 1_000_000)
            if second % 15 == 14:
                log_event(f"lag_seconds={lags[-1]} {cluster.describe_sources(node_id % 3 + 1)}")
        return max(lags) < MAX_LAG_SECONDS, (f"expected a lag of {other.name} under {MAX_LAG_SECONDS} s during the fault of {node_id=}, got "
                                             f"{max(lags)} s; it exceeded 1 s in {sum(map(bool, lags))} of {options.seconds} seconds")


run_main("leader_with_stalled_object_store", main)
