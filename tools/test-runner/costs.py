"""The recorded cost of each test class and script, from which the queue takes its order and its concurrency."""

from dataclasses import dataclass
from pathlib import Path

COSTS_FILE = Path(__file__).resolve().parent / "costs.tsv"
HEADER = "# Written by `bin/test --record`. Name; seconds; CPU seconds; peak resident MiB.\n"


@dataclass(frozen=True)
class Cost:
    seconds: int
    cpu_seconds: int
    memory_mebibytes: int

    def divide_time(self, shard_count: int) -> "Cost":
        return Cost(self.seconds // shard_count, self.cpu_seconds // shard_count, self.memory_mebibytes)

    def add_shard(self, other: "Cost") -> "Cost":
        return Cost(self.seconds + other.seconds, self.cpu_seconds + other.cpu_seconds,
                    max(self.memory_mebibytes, other.memory_mebibytes))

    def compute_core_count(self) -> float:
        return self.cpu_seconds / max(1, self.seconds)


# A job without a record starts early, in case it is long.
DEFAULT_MODULE_COST = Cost(100, 150, 1000)
DEFAULT_CLUSTER_COST = Cost(100, 150, 2500)


def read_costs() -> dict[str, Cost]:
    rows = [line.split("\t") for line in COSTS_FILE.read_text().splitlines() if not line.startswith("#")]
    return {name: Cost(*map(int, values)) for name, *values in rows}


def write_costs(costs: dict[str, Cost]) -> None:
    COSTS_FILE.write_text(HEADER + "".join(f"{name}\t{cost.seconds}\t{cost.cpu_seconds}\t{cost.memory_mebibytes}\n"
                                           for name, cost in sorted(costs.items())))
