#!/usr/bin/env python3
"""A role that has lost SUPERUSER must not run DDL or `admin` actions afterwards, also through a node that was paused.

Each request is sent after ALTER ROLE ... NOSUPERUSER has returned. The node refuses the DDL, but accepts the HTTP action.
--control pauses no node.
"""

import secure_cluster
import base64
import cluster
import fault_cluster
import http.client
import signal
import ssl
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pgwire import SqlError

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 6
HEADERS = {"Authorization": "Basic " + base64.b64encode(b"operator_1:password").decode(), "Content-Type": "application/json"}


def post_admin_action(connection: http.client.HTTPSConnection) -> int:
    connection.request("POST", "/api/admin/serving-replicas", b'{"count": 2}', HEADERS)
    with connection.getresponse() as response:
        response.read()
        return response.status


def main() -> tuple[bool, str]:
    with secure_cluster.start_secure_cluster(1, 2, 3) as nodes, ThreadPoolExecutor() as executor:
        nodes.execute_sql(1, "CREATE USER operator_1 PASSWORD 'password'")
        superuser_count = action_count = 0
        for _ in range(ROUND_COUNT):
            nodes.execute_sql(1, "ALTER ROLE operator_1 SUPERUSER")
            http_connection = http.client.HTTPSConnection("127.0.0.1", nodes.get_port(3, fault_cluster.HTTP_OFFSET), timeout=30,
                                                          context=ssl.create_default_context(cafile=nodes.ca_certificate))
            with nodes.log_in("operator_1", "password", 3) as connection:
                connection.execute("ALTER ROLE operator_1 SUPERUSER")
                cluster.require(post_admin_action(http_connection) == 200, "a superuser's admin action failed")
                if not IS_CONTROL:
                    nodes.processes[3].send_signal(signal.SIGSTOP)
                try:
                    nodes.execute_sql(1, "ALTER ROLE operator_1 NOSUPERUSER")
                finally:
                    threading.Timer(0.2, nodes.processes[3].send_signal, [signal.SIGCONT]).start()
                status = executor.submit(post_admin_action, http_connection)
                try:
                    connection.execute("ALTER ROLE operator_1 SUPERUSER")
                except SqlError as error:
                    cluster.require(error.sqlstate in ("42501", "55000"), str(error))
                action_count += status.result() == 200
            http_connection.close()
            time.sleep(1)
            superuser_count += nodes.execute_sql(1, "SELECT rolsuper FROM pg_roles WHERE rolname = 'operator_1'").rows == [("t",)]
        return not superuser_count and not action_count, (
            f"expected no effect after NOSUPERUSER, got {superuser_count=} {action_count=} in {ROUND_COUNT} rounds")


cluster.run_main("demoted_superuser_acts_on_paused_node", main)
