"""A recovery with `--lost-nodes`, whose two lost nodes are only cut off from the third node and from S3."""

import re
import shutil
import signal
import socket
import time
from contextlib import suppress

from procedures import IS_CONTROL

from cluster import LAUNCHER, Ingest, encode_heartbeat, require, wait_until
from fault_cluster import INGEST_OFFSET, FaultCluster, PeerProxy, log_event

STORE_ID = 0


class StoreProxy(PeerProxy):
    """One node's TCP connections to S3. It records the names of the sources' objects that the node uploads."""

    def __init__(self, port: int, target_port: int, node_id: int, blocked_links: set[tuple[int, int]]) -> None:
        self.uploaded_names: list[str] = []
        self.server_port = port
        super().__init__(port, target_port, (node_id, STORE_ID), blocked_links)

    def copy_bytes(self, reader: socket.socket, writer: socket.socket, link: tuple[int, int]) -> None:
        with suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := reader.recv(1 << 18):
                if match := re.match(rb"PUT \S*/sources/\d+/(\S+)", data):
                    self.uploaded_names.append(match[1].decode())
                while link in self.blocked_links:
                    time.sleep(0.02)
                writer.sendall(data)
        with suppress(OSError):
            writer.shutdown(socket.SHUT_WR)


def recover_behind_partition(cluster: FaultCluster, heartbeat_count: int, has_old_disk: bool = False) -> tuple[int, set[str]]:
    """Recover the source on its former leader, checkpoint sequence 3 there, and end the partition unless IS_CONTROL.

    The leader misses heartbeat_count entries before the others elect a new one. With has_old_disk, only that one is lost,
    and the third member restarts on the log that it had before. The former leader restarts with the build under test.
    Returns its node id, and the object names that both sides of the partition have uploaded.
    """
    cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
    cluster.enable_s3(0)
    cluster.enable_peer_proxies(3)
    proxies = {node_id: StoreProxy(cluster.base_port + 70 + node_id, cluster.base_port + 80, node_id, cluster.blocked_links)
               for node_id in (1, 2, 3)}
    cluster.s3_proxies = proxies
    source, = cluster.start_cluster()
    source.insert_rows(1000, 1000)
    time.sleep(5)
    leader_id = int(cluster.get_source_column(1, source.name, "leader_node_id"))
    lost_ids = [node_id for node_id in proxies if node_id != leader_id]
    for proxy in proxies.values():
        proxy.uploaded_names.clear()
    log_only_id, = set(proxies) - set(cluster.get_node_ids(1, source.name, "serving_node_ids"))
    log_directory = cluster.directory / f"node-{log_only_id}" / "log"
    if has_old_disk:
        shutil.copytree(log_directory, cluster.directory / "old-log")

    cluster.blocked_links.update((node_id, STORE_ID) for node_id in lost_ids)
    cluster.processes[leader_id].send_signal(signal.SIGSTOP)
    for _ in range(heartbeat_count):
        source.ingest.send(encode_heartbeat(source.advance_clock()))
        time.sleep(0.1 / heartbeat_count)
    time.sleep(1)
    cluster.kill_nodes(leader_id)
    time.sleep(1)
    for node_id in lost_ids:
        cluster.blocked_links.update({(node_id, leader_id), (leader_id, node_id)})
    source.insert_rows(1000, 1000)
    source.ingest.kill()

    if has_old_disk:
        wait_until(lambda: any(proxies[node_id].uploaded_names for node_id in lost_ids), "the new leader starts an upload")
        cluster.kill_nodes(log_only_id)
        shutil.copytree(cluster.directory / "old-log", log_directory, copy_function=shutil.copyfile, dirs_exist_ok=True)
        lost_ids.remove(log_only_id)
        cluster.blocked_links -= {(log_only_id, STORE_ID), (log_only_id, leader_id), (leader_id, log_only_id)}
        cluster.blocked_links |= {(log_only_id, *lost_ids), (*lost_ids, log_only_id)}
        cluster.start_nodes(log_only_id)
    cluster.launcher = LAUNCHER
    cluster.start_nodes(leader_id)
    cluster.wait_for_sql(*proxies.keys() - lost_ids)
    arguments = "recover", "--lost-nodes", ",".join(map(str, lost_ids))
    if not cluster.run_admin(leader_id, *arguments):
        require(has_old_disk, "admin recover failed")
        cluster.kill_nodes(log_only_id)
        cluster.start_nodes(log_only_id)
        cluster.wait_for_sql(log_only_id)
        require(cluster.run_admin(leader_id, *arguments), "admin recover failed after the upgrade")
    source.ingest = Ingest(f"127.0.0.1:{cluster.get_port(leader_id, INGEST_OFFSET)}", source.name)
    cluster.ingests.append(source.ingest)
    source.ingest.send(source.log[1] + source.generate_transaction(range(2000, 3000)))
    source.wait_until_saved()
    time.sleep(5)
    cluster.require_exact_result(leader_id)
    recovered_names = set(proxies[leader_id].uploaded_names)
    lost_names = {name for node_id in lost_ids for name in proxies[node_id].uploaded_names}
    log_event(f"recovered_names={sorted(recovered_names)}")
    log_event(f"lost_names={sorted(lost_names)}")

    if IS_CONTROL:
        cluster.kill_nodes(*lost_ids)
    elif has_old_disk:
        # Release 0.5.0 cannot read the catalog of feature level 4 that has removed its node, and so keeps running.
        cluster.blocked_links.clear()
        time.sleep(10)
        log_event(f"the lost node answers: {cluster.describe_query(*lost_ids)}")
        cluster.kill_nodes(*lost_ids)
    else:
        cluster.blocked_links.clear()
        wait_until(lambda: all(cluster.processes[node_id].poll() is not None for node_id in lost_ids), "the lost nodes stop")
    return leader_id, recovered_names & lost_names


def check_recovered_rows(cluster: FaultCluster, node_id: int, reused_names: set[str]) -> tuple[bool, str]:
    # Without its cached copy, as after an eviction or on a replacement node, the replica reads the stored file.
    cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
    shutil.rmtree(cluster.directory / f"node-{node_id}" / "object-cache")
    cluster.start_nodes(node_id)
    cluster.wait_for_sql(node_id)
    log_event(cluster.describe_sources(node_id))
    try:
        cluster.require_exact_result(node_id)
    except AssertionError as error:
        require(reused_names, str(error))
        return False, f"a lost node has replaced objects of the recovered source, {sorted(reused_names)}: {error}"
    return True, f"all saved rows are readable; reused_names={sorted(reused_names)}"
