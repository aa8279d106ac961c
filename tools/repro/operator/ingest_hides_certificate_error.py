#!/usr/bin/env python3
"""`livemirror ingest` with another authority's certificate asks whether the port requires TLS, instead of naming the certificate.

On a port that does not begin with TLS, it must still ask about the port.
--control runs `livemirror sql`, which names it.
"""

from contextlib import ExitStack

from procedures import IS_CONTROL, run_command
from secure_cluster import SecureCluster, create_security_directory

from cluster import require, run_main
from fault_cluster import INGEST_OFFSET, SQL_OFFSET


def main() -> tuple[bool, str]:
    with ExitStack() as exit_stack:
        other_certificate = create_security_directory(exit_stack) / "ca.crt"
        cluster = SecureCluster(exit_stack, 1, create_security_directory(exit_stack))
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        arguments = (("sql", "--host", "127.0.0.1", "--port", cluster.get_port(1, SQL_OFFSET), "-c", "SELECT 1") if IS_CONTROL
                     else ("ingest", "--servers", f"127.0.0.1:{cluster.get_port(1, INGEST_OFFSET)}", "--source", "shard_1"))
        status, output = run_command(*arguments, "--ca-certificate", other_certificate)
        require(status != 0, "the command has accepted another authority's certificate")
        _, port_output = run_command("ingest", "--servers", f"127.0.0.1:{cluster.get_port(1, SQL_OFFSET)}", "--source", "shard_1", *cluster.tls_options)
        if not IS_CONTROL and "is it an ingest port" not in port_output:
            return False, f"the error does not ask about the port: {port_output}"
        if "certificate" in output or "trust anchor" in output:
            return True, output
        return False, f"the error does not name the certificate: {output}"


run_main("ingest_hides_certificate_error", main)
