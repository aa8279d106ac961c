#!/usr/bin/env python3
"""An object store outage stops ingest and queries on three healthy nodes, if as many gateway-only nodes have been stopped (P77).

Without the store, a node confirms a role's rights with a majority of the catalog's nodes, which includes the stopped gateways.
Release 0.3.0 continues. --control leaves one gateway running.
"""

import signal
import time

from procedures import IS_CONTROL, run_command

from cluster import Ingest, get_micros, run_main
from fault_cluster import INGEST_OFFSET, SQL_OFFSET, create_fault_cluster, poll_until

GATEWAY_IDS = (4, 5, 6)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.enable_s3(6)
        source, = cluster.start_cluster()
        cluster.execute_sql(1, "CREATE USER loader", "GRANT INGEST ON SOURCE shard_1 TO loader", "GRANT SELECT ON item TO loader")
        source.ingest.kill()
        source.ingest = Ingest(",".join(f"127.0.0.1:{cluster.get_port(node_id, INGEST_OFFSET)}" for node_id in (1, 2, 3)),
                               source.name, "--user", "loader")
        cluster.ingests.append(source.ingest)
        source.insert_rows(1000, 1000)
        source.start_stream(5, 0.05)
        cluster.extra_config = ["gateway_only = true"]
        cluster.start_nodes(*GATEWAY_IDS)
        cluster.wait_until_ready(*GATEWAY_IDS)
        cluster.kill_nodes(*GATEWAY_IDS[IS_CONTROL:], signal_number=signal.SIGTERM)
        time.sleep(10)
        for proxy in cluster.s3_proxies.values():
            proxy.fault = "unavailable"
        time.sleep(15)
        timestamp = get_micros()
        is_saving = poll_until(lambda: source.ingest.watermark > timestamp, 20)
        status, output = run_command("sql", "--port", cluster.get_port(1, SQL_OFFSET), "--user", "loader", "-c", "SELECT count(*) FROM item")
        return is_saving and status == 0, f"15 s to 35 s into the outage, {is_saving=}; a query has {status=}: {output}"


run_main("stopped_gateways_stop_ingest_in_outage", main)
