#!/usr/bin/env python3
"""A second cluster on the same object store takes over the id of a node whose machine is frozen, and the original then stops.

A paused process whose accept queue is full drops connection attempts, as a frozen machine does. --control leaves the queue empty.
"""

import resource
import signal
import socket
import time
from contextlib import ExitStack, suppress

from procedures import IS_CONTROL

from cluster import run_main
from fault_cluster import PEER_OFFSET, create_fault_cluster, poll_until


def main() -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with create_fault_cluster() as original, create_fault_cluster() as second:
        original.memory = second.memory = "1g"
        second.object_directory = original.object_directory
        source, = original.start_cluster(node_count=1)
        source.insert_rows(300, 100)
        original.processes[1].send_signal(signal.SIGSTOP)
        with ExitStack() as connections:
            with suppress(TimeoutError):
                while not IS_CONTROL:
                    connections.enter_context(socket.create_connection(("127.0.0.1", original.get_port(1, PEER_OFFSET)), 1))
            second.start_nodes(1)
            poll_until(lambda: second.processes[1].poll() is not None or second.execute_sql(1, "SELECT 1"), 60)
        original.processes[1].send_signal(signal.SIGCONT)
        time.sleep(15)
        status = original.processes[1].poll()
        return status is None, f"the original has {status=}; second: {(second.directory / 'node-1.log').read_text().splitlines()[-1]}"


run_main("empty_node_takes_the_id_of_a_frozen_machine", main)
