#!/usr/bin/env python3
"""A disconnected client's query stops (docs/clients.md), also if it came through HTTP.

disconnect, pipelined: the client closes its connection, in the second case after it has sent a further request.
request_id: the query continues while duplicates ask for its response, and stops after the last one.
connected: a long query answers a client that stays, and its connection takes another request.
half_closed: a long query answers a client that has closed only its sending side, with the status of its outcome.
With --control the client cancels its query before it disconnects, and half_closed keeps its sending side open.
"""

import http.client
import json
import socket
import sys
import time
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import Cluster, Record, run_main, start_cluster, wait_until
from role_sessions import parse_arguments, run_cases

RECONNECT_TIMEOUT_SECONDS = 25
STOP_TIMEOUT_SECONDS = 15


def open_connection(cluster: Cluster) -> closing[http.client.HTTPConnection]:
    return closing(http.client.HTTPConnection("127.0.0.1", cluster.nodes[0]["http_port"], timeout=30))


def post_request(connection: http.client.HTTPConnection, path: str, body: str, headers: dict[str, str]) -> Record:
    connection.request("POST", path, body, headers)
    return json.load(connection.getresponse())


def check_half_closed(cluster: Cluster, is_control: bool) -> str | None:
    outcomes = []
    for sql in ("SELECT 7 FROM pg_sleep(3.5)", "SELECT 7 FROM pg_sleep(1.5); TABLE missing"):
        responses = []
        for closes_output in (False, not is_control):
            with open_connection(cluster) as connection:
                connection.request("POST", "/api/query", json.dumps({"sql": sql}))
                if closes_output:
                    connection.sock.shutdown(socket.SHUT_WR)
                response = connection.getresponse()
                body = json.load(response)
                responses.append((response.status, [result["rows"] for result in body.get("results", [])], body.get("error")))
        if responses[0] != responses[1] or responses[0][1] != [[["7"]]]:
            outcomes.append(f"expected {responses[0]}, got {responses[1]}")
    return "; ".join(outcomes) or None


def check_case(cluster: Cluster, name: str, is_control: bool) -> str | None:
    if name == "half_closed":
        return check_half_closed(cluster, is_control)
    queries = f"system.queries WHERE application_name = '{name}'"
    body = json.dumps({"sql": "SELECT pg_sleep(600)", "application_name": name})

    def is_running() -> bool:
        return bool(cluster.execute(f"SELECT 1 FROM {queries}").rows)

    with open_connection(cluster) as connection:
        if name == "connected":
            rows = [post_request(connection, "/api/query", json.dumps({"sql": f"SELECT {seconds} FROM pg_sleep({seconds})"}), {})
                    ["results"][0]["rows"] for seconds in (3, 0)]
            return None if rows == [[["3"]], [["0"]]] else f"got {rows=}"
        headers = {"Idempotency-Key": post_request(connection, "/api/request-id", "", {})["request_id"]} if name == "request_id" else {}
        connection.request("POST", "/api/query", body, headers)
        wait_until(is_running, "the query runs")
        if name == "pipelined":
            connection.sock.sendall(b"GET /health/ready HTTP/1.1\r\nHost: localhost\r\n\r\n" * 100)
        if is_control:
            cluster.execute(f"SELECT pg_cancel_backend(process_id) FROM {queries}")
    if headers and not is_control:
        with open_connection(cluster) as connection:
            for _ in range(2):
                response = post_request(connection, "/api/query", body, headers)
                if response != {"running": True}:
                    return f"a duplicate got {response=}"
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS + (RECONNECT_TIMEOUT_SECONDS if headers else 0)
    while is_running():
        if time.monotonic() > deadline:
            return "the query still runs"
        time.sleep(0.2)
    return None


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__, ["disconnect", "pipelined", "request_id", "connected", "half_closed"])
    with start_cluster() as cluster:
        return run_cases(arguments.case, lambda name: check_case(cluster, name, arguments.control))


run_main("http_query_outlives_client", main)
