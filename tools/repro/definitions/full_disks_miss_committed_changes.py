#!/usr/bin/env python3
"""A commit or a REVOKE succeeds although two of three nodes cannot load it, and those keep the old rows and rights. Needs root.

P213: a commit is visible to the next statement on every node. P334: a revocation fails with 08007 if a majority may have missed it.
The committing node takes two answers to its probes in the object store as proof that a node has loaded the catalog. A node also answers
them while it cannot load it. The two outdated nodes then confirm each other's catalog. The change may fail, and so may the read.

--case full_disks: another program fills the disks of nodes 2 and 3. The network and S3 are healthy.
--case s3_errors: nodes 2 and 3 are cut off from node 1, and S3 refuses their requests for the prefix catalog/ with 503.
--control applies the fault of the disk or of S3 only to node 2.
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parent.parent / name) for name in ("log", "lib")]
from cluster import require, run_main, wait_until
from disk_fault_history import enter_mount_namespace
from fault_cluster import FaultCluster, S3Proxy, S3RequestHandler, create_fault_cluster, log_event, start_thread
from pgwire import SqlError

CASES = "full_disks", "s3_errors"
COUNT_QUERY = "SELECT count(*) FROM staff"
ANALYST_QUERY = "SET ROLE analyst", "SELECT amount FROM salary"


class ThrottlingHandler(S3RequestHandler):
    throttled_proxies: set[S3Proxy] = set()

    def forward_request(self) -> None:
        if self.server not in self.throttled_proxies or "catalog" not in self.path:
            return super().forward_request()
        self.send_response_only(503)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_GET = do_HEAD = forward_request


def mount_small_disk(cluster: FaultCluster, node_id: int) -> None:
    path = cluster.directory / f"node-{node_id}"
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", path], check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", path])


def fill_disk(cluster: FaultCluster, node_id: int) -> None:
    """Also take the space that the node frees later."""
    path = cluster.directory / f"node-{node_id}"
    require(path.is_mount(), f"{path=} is not a mount point")
    with (path / "filler").open("ab", buffering=0) as file:
        while not cluster.is_stopped:
            try:
                file.write(bytes(1 << 20))
            except OSError:
                time.sleep(0.005)


def try_statements(cluster: FaultCluster, node_id: int, *statements: str) -> list | None:
    """Return the last statement's rows, or None after an error or a warning."""
    try:
        result = cluster.execute_sql(node_id, *statements)
    except (OSError, SqlError) as error:
        log_event(f"{node_id=} {statements}: {error}")
        return None
    log_event(f"{node_id=} {statements}: rows={result.rows} notices={result.notices}")
    return None if result.notices and not result.rows else result.rows


def run_case(case: str, is_control: bool) -> list[str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.enable_s3()
        cluster.enable_peer_proxies(3)
        for node_id in 2, 3:
            mount_small_disk(cluster, node_id)
            cluster.s3_proxies[node_id].RequestHandlerClass = ThrottlingHandler
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        cluster.execute_sql(1, "CREATE TABLE staff AS SELECT generate_series(1, 100) AS id", "CREATE TABLE salary AS SELECT 5000 AS amount",
                            "CREATE ROLE analyst", "GRANT SELECT ON salary TO analyst")
        for node_id in 2, 3:
            wait_until(lambda: cluster.execute_sql(node_id, COUNT_QUERY, *ANALYST_QUERY), f"{node_id=} has read both tables")
        faulty_ids = (2,) if is_control else (2, 3)
        for node_id in faulty_ids:
            if case == "full_disks":
                start_thread(fill_disk, cluster, node_id)
            else:
                ThrottlingHandler.throttled_proxies.add(cluster.s3_proxies[node_id])
                cluster.blocked_links.update({(1, 2), (2, 1), (1, 3), (3, 1)})
        time.sleep(3)
        has_deleted = try_statements(cluster, 1, "DELETE FROM staff WHERE id <= 40") is not None
        has_revoked = try_statements(cluster, 1, "REVOKE SELECT ON salary FROM analyst") is not None
        require(not is_control or (has_deleted and has_revoked), f"without the trigger, {has_deleted=} {has_revoked=}")
        time.sleep(8)
        violations = []
        if has_deleted and try_statements(cluster, 2, COUNT_QUERY) not in (None, [("60",)]):
            violations.append(f"{case}: node 2 returns deleted rows 8 s after the commit")
        if has_revoked and try_statements(cluster, 2, *ANALYST_QUERY):
            violations.append(f"{case}: node 2 lets a role read 8 s after REVOKE")
        return violations


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    violations = [violation for case in options.case or CASES for violation in run_case(case, options.control)]
    return not violations, "; ".join(violations) or "no node answered with rows or rights from before a commit"


enter_mount_namespace()
run_main("full_disks_miss_committed_changes", main)
