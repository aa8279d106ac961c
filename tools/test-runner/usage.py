"""Measures the processes of each job. They carry its marker in their environment, since servers leave the job's process group."""

import os
from collections import Counter
from contextlib import suppress
from pathlib import Path

MARKER_VARIABLE = "LIVEMIRROR_TEST_JOB"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


class UsageMonitor:
    def __init__(self) -> None:
        self.ticks_by_marker: dict[str, dict[int, int]] = {}
        self.peak_bytes: Counter[str] = Counter()
        self.process_ids: dict[str, list[int]] = {}

    def sample_processes(self) -> None:
        resident_bytes: Counter[str] = Counter()
        self.process_ids = {}
        for directory in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                _, _, suffix = (directory / "environ").read_bytes().partition(f"{MARKER_VARIABLE}=".encode())
                if marker := suffix.partition(b"\0")[0].decode():
                    fields = (directory / "stat").read_text().rpartition(")")[2].split()
                    self.process_ids.setdefault(marker, []).append(int(directory.name))
                    self.ticks_by_marker.setdefault(marker, {})[int(directory.name)] = int(fields[11]) + int(fields[12])
                    resident_bytes[marker] += int(fields[21]) * PAGE_BYTES
        self.peak_bytes |= resident_bytes

    def get_cpu_seconds(self, marker: str) -> float:
        return sum(self.ticks_by_marker.get(marker, {}).values()) / TICKS_PER_SECOND


def read_runnable_thread_count() -> int:
    return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])


def read_available_mebibytes() -> int:
    return next(int(line.split()[1]) for line in Path("/proc/meminfo").read_text().splitlines() if line.startswith("MemAvailable:")) // 1024
