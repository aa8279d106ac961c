#!/usr/bin/env python3
"""A copy of an S3 store is put back in place, while the nodes' caches keep the objects of the abandoned history.

No cached object may differ from the stored one of its name, and every node must answer exactly, also after a restart.
"""

import json
import signal
import time
from urllib.request import Request, urlopen

import procedures  # Adds lib/ to the path.

from cluster import require, run_main
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        def call_filer(key: str, method: str = "GET", content: bytes | None = None) -> bytes:
            url = f"http://127.0.0.1:{cluster.base_port + 86}/buckets/mirror/{key}"
            headers = {"Accept": "application/json", "Content-Type": "application/octet-stream"}
            with urlopen(Request(url, content, headers, method=method)) as response:
                return response.read()

        def read_objects(prefix: str = "") -> dict[str, bytes]:
            objects = {}
            for entry in json.loads(call_filer(prefix + "?limit=100000"))["Entries"] or ():
                key = entry["FullPath"].removeprefix("/buckets/mirror/")
                objects |= read_objects(key + "/") if entry["Mode"] >> 31 else {key: call_filer(key)}
            return objects

        def run_and_stop() -> dict[str, bytes]:
            source.start_stream(20, 0.05)
            time.sleep(12)
            cluster.require_exact_result(1, 2, 3)
            source.stop_stream()
            source.ingest.kill()
            cluster.kill_nodes(1, 2, 3, signal_number=signal.SIGTERM)
            return read_objects()

        def start_and_recover() -> None:
            cluster.start_nodes(1, 2, 3)
            cluster.wait_for_sql(1, 2, 3)
            require(cluster.run_admin(1, "recover", "--from-checkpoint"), "admin recover failed")
            source.restart_sender(1)

        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        cluster.enable_s3()
        source, = cluster.start_cluster()
        source.insert_rows(20_000)
        copy = run_and_stop()
        start_and_recover()
        abandoned = run_and_stop()
        require(any(key.endswith(".flush") for key in abandoned.keys() - copy.keys()), "the abandoned history has no data file")
        for key in abandoned:
            call_filer(key, "DELETE")
        for key, content in copy.items():
            call_filer(key, "PUT", content)
        start_and_recover()
        run_and_stop()
        start_and_recover()
        stored = {key[key.index("sources/"):]: content for key, content in run_and_stop().items() if "sources/" in key}
        matches = [path.read_bytes() == content for key, content in stored.items()
                   for path in cluster.directory.glob(f"node-*/object-cache/{key}")]
        return bool(matches) and all(matches), f"{matches.count(False)} of {len(matches)} cached objects differ from the stored ones"


run_main("put_back_s3_with_warm_caches", main)
