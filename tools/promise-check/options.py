"""The recorder's options, with the default order of the faults."""

import argparse
import time
from pathlib import Path

from procedures import PROCEDURES, RESENDING_PROCEDURES

FAULTS = [
    "alter_table",
    "kill_leader",
    "pause_leader",
    "slow_disk",
    "pause_store",
    "kill_postgres",
    "cut_off_leader",
    "kill_mysql",
    "kill_worker",
    "kill_debezium",
    "cut_off_from_peers",
    "pause_worker",
    "kill_broker",
    "cut_one_link",
    "recreate_indexes",
    "cut_off_worker",
    "cut_off_from_store",
    "empty_disk",
    "fail_transactions",
    "kill_all",
    "reload_table",
    "old_disk",
    "kill_in_large_transaction",
    "stop_source",
    "corrupt_log",
    "restart_gracefully",
    "kill_leader_and_sender",
    "kill_two_nodes",
    "pause_two_nodes",
    "add_and_drop_source",
    "corrupt_whole_files",
    "corrupt_one_block",
    "add_node",
    "alter_table",
    "kill_leader",
    "kill_all_with_old_disk",
]
REQUIRED_OPTIONS = {
    "pause_store": ["weed"],
    "kill_postgres": ["postgres_bin"],
    "kill_mysql": ["mysqld"],
    "kill_debezium": ["kafka"],
    "kill_broker": ["kafka"],
    "kill_worker": ["scan_workers"],
    "pause_worker": ["scan_workers"],
    "recreate_indexes": ["indexes"],
    "cut_off_leader": ["partitions"],
    "cut_off_from_peers": ["partitions"],
    "cut_one_link": ["partitions"],
    "cut_off_worker": ["partitions", "scan_workers"],
    "cut_off_from_store": ["partitions", "weed"],
}
# These need no access to the nodes.
CLIENT_FAULTS = ["alter_table", "fail_transactions", "reload_table", "recreate_indexes"]
CLIENT_FAULTS += ["kill_postgres", "kill_mysql", "kill_debezium", "kill_broker"]


def parse_options(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("record_directory", type=Path, help="a new directory for the record and the cluster")
    parser.add_argument(
        "--livemirror", default=str(Path(__file__).resolve().parents[2] / "bin/livemirror"), help="the command"
    )
    parser.add_argument(
        "--server", metavar="HOST:SQL_PORT", help="a node of an empty cluster to use instead of a local one"
    )
    parser.add_argument("--upgrade-from", metavar="COMMAND", help="an older release, which runs until the first fault")
    parser.add_argument("--node-by-node", action="store_true", help="upgrade without stopping the cluster")
    parser.add_argument("--tls", action="store_true", help="use TLS and passwords on every port")
    parser.add_argument("--security-directory", type=Path, help="with --server and --tls: that of the cluster")
    parser.add_argument("--weed", metavar="COMMAND", help="SeaweedFS, to use S3 instead of a directory")
    parser.add_argument("--cache-mib", type=int, default=4096, help="each node's S3 cache_size")
    parser.add_argument("--log-budget-mib", type=int, default=4096, help="each node's log_budget")
    parser.add_argument("--postgres-bin", type=Path, help="PostgreSQL's programs, to add PostgreSQL sources")
    parser.add_argument("--postgres-sources", type=int, default=2, choices=range(1, 8), metavar="N", help="how many")
    parser.add_argument("--mysqld", metavar="COMMAND", help="MySQL's server, to add a MySQL source")
    parser.add_argument("--kafka", type=Path, help="Kafka with Debezium, to add a source for each kind of database")
    parser.add_argument("--database-rows", type=int, default=100_000, help="the initial rows of each database")
    parser.add_argument("--host", default="127.0.0.1", help="the address of the databases and of Kafka")
    parser.add_argument("--scan-workers", type=int, default=0, choices=range(5), metavar="N", help="how many")
    parser.add_argument("--worker-memory-mib", type=int, default=1024, help="each scan worker's memory bound")
    parser.add_argument("--indexes", action="store_true", help="add secondary indexes and their lookups")
    parser.add_argument("--writable-tables", action="store_true", help="add clients that write tables")
    parser.add_argument("--named-snapshots", action="store_true", help="add clients that create and read snapshots")
    parser.add_argument("--partitions", action="store_true", help="use a private network, and cut off nodes")
    parser.add_argument("--base-port", type=int, default=5440, help="the first of the cluster's 100 ports")
    parser.add_argument("--memory-mib", type=int, default=1024, help="each node's memory bound")
    parser.add_argument("--sources", type=int, default=4, help="the count of pushed sources, at least 2")
    parser.add_argument("--rate", type=int, default=40_000, help="changes per second, over all sources")
    parser.add_argument("--rows", type=int, default=600_000, help="initial rows, over all pushed sources")
    parser.add_argument("--query-rate-factor", type=float, default=1, help="below 1 for a machine with few cores")
    parser.add_argument("--background-rate", type=int, default=0, help="changes per second from livemirror generate")
    parser.add_argument("--background-rows", type=int, default=1_000_000, help="its preloaded rows")
    parser.add_argument("--background-sources", type=int, default=48, help="its source count")
    parser.add_argument("--external-generators", action="store_true", help="wait for that load instead of starting it")
    parser.add_argument(
        "--query-clients", choices=["also", "none", "only"], default="also", help="with --server, to use two machines"
    )
    parser.add_argument("--recovery-timeout", type=int, default=90, help="seconds in which service must resume")
    parser.add_argument("--statement-timeout", default="30s", help="each session's statement_timeout")
    parser.add_argument("--time-limit", type=int, default=3_000, help="seconds after which no further fault starts")
    parser.add_argument("--disk-limit-gib", type=int, default=100, help="the record's size that has the same effect")
    parser.add_argument("--healthy-seconds", type=int, default=20, help="the duration of the phase that measures lag")
    names = sorted({*FAULTS, *PROCEDURES, *RESENDING_PROCEDURES})
    parser.add_argument("--faults", nargs="*", choices=names, metavar="FAULT", help="in order, among: %(choices)s")
    parser.add_argument("--shuffle", action="store_true", help="run the faults in a random order")
    parser.add_argument("--seed", type=int, default=1, help="the seed of changes, queries and fault targets")
    options = parser.parse_args()
    options.record_directory = options.record_directory.resolve()
    missing_options = {
        fault: [name for name in names if not getattr(options, name)] for fault, names in REQUIRED_OPTIONS.items()
    }
    if options.faults is None:
        names = CLIENT_FAULTS if options.server else FAULTS
        options.faults = [name for name in names if not missing_options.get(name)]
    for fault in filter(missing_options.get, options.faults):
        parser.error(f"fault={fault} needs --{missing_options[fault][0].replace('_', '-')}")
    if options.kafka and not (options.postgres_bin or options.mysqld):
        parser.error("--kafka needs --postgres-bin or --mysqld")
    if options.upgrade_from:
        options.faults = ["upgrade_node_by_node" if options.node_by_node else "upgrade_cluster", *options.faults]
    elif options.node_by_node:
        parser.error("--node-by-node needs --upgrade-from")
    for name in ["background_rate", "kafka"]:
        if getattr(options, name) and (options.upgrade_from or set(options.faults) & set(RESENDING_PROCEDURES)):
            parser.error(f"--{name.replace('_', '-')} cannot be combined with --upgrade-from or {RESENDING_PROCEDURES}")
    if options.server and (options.weed or options.partitions):
        parser.error("--server cannot be combined with --weed or --partitions")
    if options.query_clients != "also" and not options.server:
        parser.error(f"--query-clients={options.query_clients} needs --server")
    if options.server and not set(options.faults) <= set(CLIENT_FAULTS):
        parser.error(f"with --server, --faults must be among {CLIENT_FAULTS}")
    options.deadline = time.monotonic() + options.time_limit
    options.initial_livemirror = options.upgrade_from or options.livemirror
    options.security_directory = options.security_directory or options.record_directory / "data/security"
    options.ca_certificate = str(options.security_directory / "ca.crt") if options.tls else None
    options.tls_arguments = [f"--ca-certificate={options.ca_certificate}"] * options.tls
    options.pushed_source_names = [f"modelled_{index + 1:02d}" for index in range(options.sources)]
    postgres_source_count = options.postgres_sources if options.postgres_bin else 0
    options.postgres_source_names = [f"postgres_{index + 1:02d}" for index in range(postgres_source_count)]
    options.mysql_source_names = ["mysql_01"] * bool(options.mysqld)
    options.direct_source_names = options.postgres_source_names + options.mysql_source_names
    kafka_names = ["kafka_postgres_01"] * bool(options.postgres_bin) + ["kafka_mysql_01"] * bool(options.mysqld)
    options.kafka_source_names = kafka_names if options.kafka else []
    options.database_source_names = options.direct_source_names + options.kafka_source_names
    options.source_names = options.pushed_source_names + options.database_source_names
    return options
