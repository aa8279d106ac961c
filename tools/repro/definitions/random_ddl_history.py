#!/usr/bin/env python3
"""DDL from three nodes beside senders, while S3 applies catalog puts late, or loses, delays or fails their responses.

Each statement must take effect once if it succeeds, and after an error only if that is 08007. A statement swaps two tables and
creates a third, so a repetition undoes the swap.
"""

import argparse
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main
from fault_cluster import create_fault_cluster
from pgwire import SqlError
from put_faults import install_put_faults

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=60)
OPTIONS = parser.parse_args()
FAULTS = random.Random(OPTIONS.seed)
SWAP = "ALTER TABLE blue RENAME TO spare; ALTER TABLE green RENAME TO blue; ALTER TABLE spare RENAME TO green"


def main() -> tuple[bool, str]:
    with create_fault_cluster(OPTIONS.seed) as cluster:
        cluster.enable_s3()
        has_faults = install_put_faults(cluster, FAULTS)
        sources = cluster.start_cluster(source_count=2)
        cluster.execute_sql(1, "CREATE TABLE blue (even int PRIMARY KEY)", "CREATE TABLE green (odd int PRIMARY KEY)")
        for source in sources:
            source.insert_rows(5000)
            source.start_stream(5, 0.02)
        outcomes: dict[str, str] = {}
        deadline = time.monotonic() + OPTIONS.seconds

        def run_statements(node_id: int) -> None:
            while time.monotonic() < deadline:
                name = f"statement_{node_id}_{len(outcomes)}"
                try:
                    cluster.execute_sql(node_id, f"{SWAP}; CREATE TABLE {name} (id int PRIMARY KEY)")
                    outcomes[name] = "success"
                except SqlError as error:
                    outcomes[name] = error.sqlstate
                time.sleep(0.3)

        has_faults.set()
        with ThreadPoolExecutor() as executor:
            list(executor.map(run_statements, (1, 2, 3)))
        has_faults.clear()
        time.sleep(4)
        cluster.execute_sql(1, "CREATE ROLE last_change")
        names = {name for name, in cluster.execute_sql(1, "SELECT tablename FROM pg_tables WHERE tablename LIKE 'statement%'").rows}
        wrong = {name: outcome for name, outcome in outcomes.items()
                 if outcome != "08007" and (outcome == "success") != (name in names)}
        require(not wrong, f"these outcomes disagree with the catalog: {wrong}")
        require(cluster.execute_sql(1, "TABLE blue").columns[0] == ("even", "odd")[len(names) % 2], "a swap was repeated")
        for source in sources:
            source.stop_stream()
            source.start_stream(0)
        cluster.require_exact_result(1, 2, 3)
        counts = {outcome: list(outcomes.values()).count(outcome) for outcome in set(outcomes.values())}
        return "success" in counts and "08007" in counts, f"{counts} committed_count={len(names)}"


run_main("random_ddl_history", main)
