#!/usr/bin/env python3
"""A19: members that receive different bytes for one batch must not answer differently.

A proxy in front of node 2's ingest port changes one letter of a text value, as a faulty sender or network would. Both
serving replicas are then read in turn at the same snapshot. --control forwards the bytes unchanged.
--without-checksums makes the sender look like one of release 0.3.0, so that only the members can find the difference.
--lose-disk, in addition, stops all nodes before they find it, and empties one of the two disks with the saved version.
--restart-third, in addition to --without-checksums, restarts node 3 without that batch and loses no disk (P69).
"""

import signal
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from batch_bytes import replace_last_value
from cluster import Ingest, encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import INGEST_OFFSET, FaultCluster, create_fault_cluster, create_insert, poll_until, start_thread

SENT_TEXT, CHANGED_TEXT = "parcel-kxqz-1", "parcel-kxqy-1"
PROXY_HOST = "127.0.0.2"
QUERY = "SELECT content, count(*) FROM note WHERE id > 20 GROUP BY 1 ORDER BY 1"


class ChangingProxy:
    """Forwards PROXY_HOST:port to 127.0.0.1:port, and replaces SENT_TEXT with replacement."""

    def __init__(self, port: int, replacement: str) -> None:
        self.port, self.replacement, self.match_count = port, replacement.encode(), 0
        self.listener = socket.create_server((PROXY_HOST, port))
        start_thread(self.accept_connections)

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                client.close()
                continue
            start_thread(self.copy_bytes, client, server)
            start_thread(self.copy_bytes, server, client)

    def copy_bytes(self, reader: socket.socket, writer: socket.socket) -> None:
        with suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := reader.recv(1 << 18):
                if "--without-checksums" in sys.argv:
                    data = data.replace(b"acceptsChecksums", b"ignoresChecksums")
                self.match_count += replace_last_value(data, SENT_TEXT.encode(), CHANGED_TEXT.encode()) != data
                writer.sendall(replace_last_value(data, SENT_TEXT.encode(), self.replacement))
        with suppress(OSError):
            writer.shutdown(socket.SHUT_RDWR)
        reader.close()


def check_disk_loss(cluster: FaultCluster, ingest: Ingest, timestamp: int) -> tuple[bool, str]:
    """Nodes 1 and 3 have saved sequence 21 at timestamp. Node 2 has another version, and gets the longest log."""
    cluster.kill_nodes(1, 3)
    ingest.send(encode_heartbeat(get_micros()))
    time.sleep(0.2)
    cluster.kill_nodes(2)
    ingest.kill()
    cluster.wipe_nodes(3)
    cluster.blocked_links.clear()
    cluster.extra_config = []
    cluster.start_nodes(1, 2, 3)
    cluster.wait_for_sql(1, 2, 3)
    wait_until(lambda: cluster.is_ready(1, 2, 3) or "different bytes" in cluster.describe_sources(1), "the source resumes or has an error")
    if cluster.is_ready(1, 2, 3):
        rows = cluster.query_at(1, timestamp, QUERY).rows
        return rows == [(SENT_TEXT, "1")], f"the source resumed without an error, and has {rows}"
    require(cluster.run_admin(1, "recover"), "admin recover failed")
    timestamp = get_micros()
    ingest = cluster.open_ingest("shard_1")
    load = [{"op": "load_begin", "table": "note"}, create_insert("note", id=21, content=SENT_TEXT), {"op": "load_end", "table": "note"}]
    ingest.send(encode_transaction(22, timestamp, load) + encode_heartbeat(timestamp))
    wait_until(lambda: ingest.saved_sequence == 22, "the reload is saved")
    cluster.wait_until_ready(1, 2, 3)
    rows = cluster.query_at(1, timestamp, QUERY).rows
    return rows == [(SENT_TEXT, "1")], f"the source waited for admin recover, and has {rows} after a reload"


def check_restart(cluster: FaultCluster, ingest: Ingest, batch: bytes) -> tuple[bool, str]:
    """Only nodes 1 and 2 get batch, which has sequence 21, and each from the sender."""
    cluster.kill_nodes(3)
    cluster.blocked_links.update({(1, 2), (2, 1)})
    ingest.send(batch)
    time.sleep(1)
    cluster.blocked_links.clear()
    cluster.extra_config = []
    cluster.start_nodes(3)
    cluster.wait_for_sql(3)
    poll_until(lambda: ingest.saved_sequence == 21 or "different bytes" in cluster.describe_sources(1), 60)
    is_saved = poll_until(lambda: ingest.saved_sequence == 21, 10)
    return is_saved, f"after the restart of node 3, {is_saved=}: {cluster.describe_sources(1)}"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.enable_peer_proxies(3)
        proxy = ChangingProxy(cluster.get_port(2, INGEST_OFFSET), SENT_TEXT if "--control" in sys.argv else CHANGED_TEXT)
        cluster.start_nodes(1, 3)
        cluster.extra_config = [f'advertised_host = "{PROXY_HOST}"']
        cluster.start_nodes(2)
        cluster.wait_until_ready(1, 2, 3)
        cluster.execute_sql(1, "CREATE TABLE note (id bigint PRIMARY KEY, content text)", "CREATE SOURCE shard_1")
        cluster.wait_until_ready(1, 2, 3)
        require(cluster.get_node_ids(1, "shard_1", "log_node_ids")[:2] == [1, 2], "nodes 1 and 2 do not serve shard_1")
        ingest = Ingest(f"127.0.0.1:{cluster.get_port(1, INGEST_OFFSET)}", "shard_1")
        cluster.ingests.append(ingest)
        # The first transactions give the sender time to connect to all members.
        for sequence in range(1, 31):
            timestamp = get_micros()
            row = create_insert("note", id=sequence, content=SENT_TEXT if sequence > 20 else "")
            loses_disk = sequence == 21 and "--lose-disk" in sys.argv
            if loses_disk:
                cluster.blocked_links.update({(1, 2), (2, 1), (2, 3), (3, 2)})
            batch = encode_transaction(sequence, timestamp, [row]) + encode_heartbeat(timestamp)
            if sequence == 21 and "--restart-third" in sys.argv:
                return check_restart(cluster, ingest, batch)
            ingest.send(batch)
            wait_until(lambda: ingest.saved_sequence == sequence, f"sequence={sequence} is saved")
            if loses_disk:
                return check_disk_loss(cluster, ingest, timestamp)
            time.sleep(0.1)
        require(proxy.match_count > 0, "the proxy saw no batch with SENT_TEXT")
        answers = []
        for node_id, paused_id in (1, 2), (2, 1):
            cluster.processes[paused_id].send_signal(signal.SIGSTOP)
            answers.append(cluster.query_at(node_id, timestamp, QUERY).rows)
            cluster.processes[paused_id].send_signal(signal.SIGCONT)
            cluster.wait_until_ready(1, 2, 3)
        return answers[0] == answers[1], f"node 1 answered {answers[0]}, and node 2 {answers[1]}"


run_main("members_store_different_batches", main)
