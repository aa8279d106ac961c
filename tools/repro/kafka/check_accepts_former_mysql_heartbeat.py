#!/usr/bin/env python3
"""SAVE70: `source check` accepts the MySQL heartbeat of release 0.5.0 without a warning, although the source then misses `binlog_format = STATEMENT`.

The check must warn about a heartbeat without the manual's columns, and not about the manual's heartbeat. `--control` checks only the latter.
"""

import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import LAUNCHER, create_temporary_directory, require, run_main, wait_until
from debezium_source import Case, KafkaServers, parse_options


def has_heartbeat_warning(case: Case) -> bool:
    result = subprocess.run([LAUNCHER, "source", "check", case.kafka.format_url(case.name)], capture_output=True, text=True, timeout=120)
    require(result.returncode == 0, f"source check failed: {result.stderr}")
    return "livemirror_binlog" in result.stderr


def main() -> tuple[bool, str]:
    with create_temporary_directory() as directory, ExitStack() as cleanup:
        kafka = KafkaServers(directory / "kafka", cleanup, {}, {})
        kafka.start_servers()
        case = Case("shop", SimpleNamespace(temporary_directory=directory), kafka, cleanup, not options.control)
        case.create_mysql("CREATE TABLE item (id int PRIMARY KEY)", "INSERT INTO item VALUES (1)")
        case.start_connector()
        case.wait_for_stream()
        require(not has_heartbeat_warning(case), "source check warns about the manual's heartbeat")
        if options.control:
            return True, "the manual's heartbeat has no warning"
        case.database.is_heartbeat_paused = True
        case.execute_sql("DROP TABLE heartbeat", "CREATE TABLE heartbeat (id int PRIMARY KEY, former_column int)", "INSERT INTO heartbeat VALUES (1, 1)")
        wait_until(lambda: "former_column" in (case.read_payloads("shop.heartbeat")[-1]["after"] or {}), "Debezium has sent the former heartbeat")
        has_warning = has_heartbeat_warning(case)
    return has_warning, f"the former heartbeat: {has_warning=}"


options = parse_options(["former"])
run_main("check_accepts_former_mysql_heartbeat", main)
