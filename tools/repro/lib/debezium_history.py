"""The faults and the command line that the random DDL histories of Kafka sources share."""

import argparse
import random
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import NoReturn

from cluster import run_main
from debezium_source import Case, start_servers

FAULTS = ["none", "stop_connector", "kill_node", "kill_broker", "kill_worker", "kill_database"]


class FaultHistory:
    def __init__(self, case: Case, seed: int) -> None:
        self.case, self.generator, self.number, self.counts = case, random.Random(seed), 1, Counter()
        self.violations: list[str] = []

    def create_database(self) -> None:
        raise NotImplementedError

    def run_round(self) -> None:
        raise NotImplementedError

    @contextmanager
    def inject_fault(self) -> Iterator[None]:
        """Run the body during the outage, or after it if the fault is a kill of the database."""
        case, kafka = self.case, self.case.kafka
        fault = self.generator.choice(FAULTS) if case.has_trigger else "none"
        print(fault, flush=True)
        self.counts[fault] += 1
        if fault == "stop_connector":
            case.stop_connector()
        elif fault == "kill_node":
            case.cluster.kill_nodes([node["pid"] for node in self.generator.sample(case.cluster.nodes, self.generator.randint(1, 3))])
        elif fault == "kill_database":
            server = getattr(case.database, "server", case.database)
            server.stop_server()
            server.start_server()
        elif fault != "none":
            kafka.kill_process(fault.removeprefix("kill_"))
        yield
        if fault == "kill_node":
            case.cluster.start("1g")
        elif fault == "kill_broker":
            kafka.start_broker()
        elif fault == "kill_worker":
            kafka.start_worker()
        if fault in ("stop_connector", "kill_worker"):
            case.start_connector()


def run_history(script_name: str, history_class: type[FaultHistory], round_count: int) -> NoReturn:
    """round_count is the default of `--rounds`."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=round_count)
    options = parser.parse_args()

    def main() -> tuple[bool, str]:
        broker_settings = {"broker.session.timeout.ms": 4000, "broker.heartbeat.interval.ms": 500}
        with start_servers(broker_settings, {"offset.flush.interval.ms": 1000}) as (cluster, kafka), ExitStack() as cleanup:
            history = history_class(Case("shop", cluster, kafka, cleanup, not options.control), options.seed)
            history.create_database()
            history.case.start_mirroring()
            for _ in range(options.rounds):
                history.run_round()
        return not history.violations, " ".join([f"counts={dict(history.counts)}", *history.violations[:1]])

    run_main(script_name, main)
