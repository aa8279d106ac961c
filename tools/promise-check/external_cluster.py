"""A cluster on other machines. Its faults are injected from outside, and listed in the record's faults.csv."""

import signal
import threading
import time

from local_cluster import is_listening, publish_nodes
from sql_connection import SqlConnection


class ExternalCluster:
    def __init__(self, options):
        self.options = options
        self.nodes, self.workers = [], []

    def start_nodes(self):
        """Finds the nodes, which are already running."""
        host, _, port = self.options.server.rpartition(":")
        columns = ["host", "node_id", "sql_port", "ingest_port", "http_port"]
        tls_fields = {"ca_certificate": self.options.ca_certificate}
        with SqlConnection({"host": host, "sql_port": int(port), **tls_fields}) as connection:
            sql = f"SELECT {', '.join(columns)} FROM system.nodes WHERE state <> 'scan worker' ORDER BY node_id"
            for host, *values in connection.fetch_rows(sql):
                self.nodes.append(dict(zip(["id", *columns[2:]], map(int, values)), host=host, **tls_fields))
        publish_nodes(self.options.record_directory, self.nodes)


def observe_external_faults(scenario):
    """Records each recovery until SIGUSR1. After an outage of all nodes, it first reads what they have saved."""
    end_event, outage_event = threading.Event(), threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: end_event.set())
    nodes = scenario.cluster.nodes

    def detect_outages():
        while not end_event.wait(0.2):
            if not any(map(is_listening, nodes)):
                outage_event.set()

    threading.Thread(target=detect_outages, daemon=True).start()
    print(time.strftime("%T"), "waiting for external faults", flush=True)
    while not end_event.wait(0.2):
        if outage_event.is_set():
            scenario.verify_saved_state(scenario.kill_senders())
            outage_event.clear()
        scenario.probe_recovery()
    scenario.wait_for_recovery()
