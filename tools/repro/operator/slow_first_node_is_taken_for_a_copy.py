#!/usr/bin/env python3
"""The first node of a new cluster exits if it stalls for 8 s after it registers, and the others use other S3 endpoints.

Each node has its own endpoint of one bucket, and nodes 2 and 3 read the catalog after node 1 has registered. Node 1's
write of probes/process-1 takes 18 s, which is below its socket timeout. It answers no probe until then, so the others take
the bucket for a copy and start a new incarnation. All three must become ready. --control leaves out the delay.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main
from fault_cluster import S3RequestHandler, create_fault_cluster, log_event, poll_until

NODE_IDS = (1, 2, 3)
DELAY_SECONDS = 0 if "--control" in sys.argv else 18
REGISTRATION_EVENT = threading.Event()


class DelayingRequestHandler(S3RequestHandler):
    def do_GET(self) -> None:
        if self.server.waits_for_registration and "catalog" in self.path:
            REGISTRATION_EVENT.wait()
        self.forward_request()

    def do_PUT(self) -> None:
        if self.path.endswith("/probes/process-1") and not REGISTRATION_EVENT.is_set():
            REGISTRATION_EVENT.set()
            time.sleep(DELAY_SECONDS)
        self.forward_request()


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        def list_exited_nodes() -> list[int]:
            return [node_id for node_id, process in cluster.processes.items() if process.poll() is not None]

        cluster.memory = "1g"
        cluster.enable_s3()
        for node_id, proxy in cluster.s3_proxies.items():
            proxy.RequestHandlerClass, proxy.waits_for_registration = DelayingRequestHandler, node_id != 1
        cluster.start_nodes(*NODE_IDS)
        is_ready = poll_until(lambda: list_exited_nodes() or cluster.is_ready(*NODE_IDS), 90)
        for node_id in NODE_IDS:
            for line in (cluster.directory / f"node-{node_id}.log").read_text().splitlines():
                if "is a copy" in line or "LivemirrorException" in line or "cannot start" in line:
                    log_event(f"{node_id=}: {line}")
        exited_ids = list_exited_nodes()
        return is_ready and not exited_ids, f"expected 3 ready nodes, got {exited_ids=}"


run_main("slow_first_node_is_taken_for_a_copy", main)
