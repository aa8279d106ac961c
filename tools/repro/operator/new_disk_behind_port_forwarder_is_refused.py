#!/usr/bin/env python3
"""A node that has lost its disk never starts again if a port forwarder listens at its advertised address.

Node 3 listens on 127.0.0.1 and advertises 127.0.0.2, where a forwarder accepts connections, as a container's port proxy or a
TCP load balancer does. The starting node takes the accepted connection for its paused predecessor. Release 0.3.0 starts.
--control advertises the address that the node listens on.
"""

import socket

from procedures import IS_CONTROL

from cluster import run_main
from fault_cluster import PeerProxy, create_fault_cluster, poll_until, start_thread

ADVERTISED_HOST = "127.0.0.2"


class PortForwarder(PeerProxy):
    """Forwards one port of ADVERTISED_HOST to the same port of 127.0.0.1."""

    def __init__(self, port: int) -> None:
        self.target_port, self.link, self.blocked_links, self.sockets = port, (0, 0), set(), set()
        self.listener = socket.create_server((ADVERTISED_HOST, port))
        start_thread(self.accept_connections)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster(node_count=2)
        for offset in range(4):
            PortForwarder(cluster.get_port(3, offset))
        cluster.extra_config = [] if IS_CONTROL else [f'advertised_host = "{ADVERTISED_HOST}"']
        cluster.start_nodes(3)
        source.insert_rows(1000, 1000)
        source.start_stream(0, 0.05)
        cluster.wait_until_ready(3)
        cluster.require_exact_result(3)

        cluster.kill_nodes(3)
        cluster.wipe_nodes(3)
        for _ in range(2):
            cluster.start_nodes(3)
            poll_until(lambda: cluster.processes[3].poll() is not None or cluster.is_ready(3), 60)
            if cluster.processes[3].poll() is None:
                cluster.require_exact_result(3)
                return True, "node 3 has caught up on an empty disk"
        last_line = (cluster.directory / "node-3.log").read_text().splitlines()[-1]
        return False, f"expected node 3 to start on an empty disk, got status={cluster.processes[3].poll()}: {last_line}"


run_main("new_disk_behind_port_forwarder_is_refused", main)
