#!/usr/bin/env python3
"""P282: an ATTACH PARTITION that commits while the heartbeat reads the catalog gives a report with the new root and the old publication.

The source takes the next report's difference for a gap, and fails the root. The manual's query must report one version for each
partition and root. `--control` attaches the partitions between heartbeats.
"""

import json
import sys
import threading
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import create_temporary_directory, run_main
from debezium_source import read_manual_settings
from postgres_source import Database, Server

PARTITION_COUNT = 150


def main() -> tuple[bool, str]:
    with create_temporary_directory() as directory, ExitStack() as cleanup:
        server = Server(directory / "postgres", 18)
        cleanup.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database, query = Database(server, "postgres"), read_manual_settings("PostgreSQL", "shop")["heartbeat.action.query"]
        database.execute_sql("CREATE PUBLICATION dbz_publication FOR ALL TABLES", "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id)",
                             *(f"CREATE TABLE event_{index} (LIKE event)" for index in range(PARTITION_COUNT)))
        connection, versions = cleanup.enter_context(database.open_connection()), defaultdict(set)
        for index in range(PARTITION_COUNT):
            attachment = threading.Thread(target=database.execute_sql, args=(f"ALTER TABLE event ATTACH PARTITION event_{index} FOR VALUES IN ({index})",))
            attachment.start()
            if "--control" in sys.argv:
                attachment.join()
            connection.execute(f"SET livemirror.due = ''; {query}")
            attachment.join()
            for table in json.loads(connection.execute("SHOW livemirror.report").rows[0][0])["tables"]:
                versions[table[2], table[3] or table[2]].add(table[5][0])
    mixed_count = sum(len(table_versions) > 1 for table_versions in versions.values())
    return mixed_count == 0, f"mixed_count={mixed_count} of partition_count={PARTITION_COUNT}"


run_main("attach_during_report_fails_root", main)
