"""The faults of a Scenario that cut network connections."""

import time

from event_log import get_time
from partitions import get_group_id

PARTITION_SECONDS = 6


def format_ports(ports):
    return "{" + ", ".join(map(str, ports)) + "}"


def select_all_but_clients(node):
    """SQL and HTTP clients still reach the node, so that they can see a stale answer."""
    client_ports = format_ports([node["sql_port"], node["http_port"]])
    return [
        f"meta skgid {get_group_id(node)} tcp sport != {client_ports}",
        f"tcp dport {format_ports([node['ingest_port'], node['peer_port']])}",
    ]


def select_links(node, peers):
    return [
        f"meta skgid {get_group_id(client)} tcp dport {server['peer_port']}"
        for peer in peers
        for client, server in [(node, peer), (peer, node)]
    ]


def select_port(node, port):
    return [f"meta skgid {get_group_id(node)} tcp dport {port}"]


class PartitionFaults:
    def cut_off_nodes(self, nodes, selectors):
        for node in nodes:
            self.events.append_event("outage", node=node["id"], is_pause=True)
        with self.network.drop_packets(selectors):
            time.sleep(PARTITION_SECONDS)

    def cut_off_leader(self):
        node, start_time = self.choose_leader()[1], get_time()
        self.cut_off_nodes([node], select_all_but_clients(node))
        self.events.append_event("store_outage", start_time=start_time, node=node["id"])

    def cut_off_from_peers(self):
        """The former leader still reaches its senders, its databases and the object store."""
        node = self.choose_leader(self.options.database_source_names)[1]
        self.cut_off_nodes([node], select_links(node, self.cluster.nodes + self.cluster.workers))

    def cut_one_link(self):
        node = self.choose_leader()[1]
        peer = self.random.choice([peer for peer in self.cluster.nodes if peer is not node])
        self.cut_off_nodes([node, peer], select_links(node, [peer]))

    def cut_off_worker(self):
        worker = self.random.choice(self.cluster.workers)
        self.cut_off_nodes([worker], select_all_but_clients(worker))

    def cut_off_from_store(self):
        node, start_time = self.choose_leader()[1], get_time()
        self.cut_off_nodes([], select_port(node, self.cluster.store.port))
        self.events.append_event("store_outage", start_time=start_time, node=node["id"])
