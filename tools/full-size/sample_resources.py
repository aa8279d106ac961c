#!/usr/bin/env python3
"""Usage: sample_resources.py START_EPOCH SECONDS. Prints this machine's mean use of cores, disks and network as one JSON object."""
import json, os, re, sys, time
from collections import Counter
from contextlib import suppress
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_cpu_seconds(task: Path) -> tuple[str, float]:
    name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
    return re.sub(r"[-#\d]+$", "", name.split("/")[0]), sum(map(int, rest.split()[11:13])) / TICKS_PER_SECOND


def read_task_times() -> dict[tuple[str, Path], tuple[str, float]]:
    """Returns (name, seconds) by (kind, task). The kind "process" includes the threads that have ended."""
    times = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            process_name, seconds = read_cpu_seconds(process)
            times["process", process] = process_name, seconds
            for thread in (process / "task").iterdir() if process_name == "java" else ():
                with suppress(OSError):
                    name, seconds = read_cpu_seconds(thread)
                    times["thread", thread] = name, seconds
                    times["run_queue", thread] = name, int((thread / "schedstat").read_text().split()[1]) / 1e9
    return times


def read_machine_counters() -> Counter:
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    counters = Counter(busy_cores=(sum(ticks[:3]) + sum(ticks[5:7])) / TICKS_PER_SECOND, stolen_cores=ticks[7] / TICKS_PER_SECOND)
    for device in Path("/sys/block").iterdir():
        if (device / "device").exists():
            fields = list(map(int, (device / "stat").read_text().split()))
            counters.update(disk_reads=fields[0], read_mb=fields[2] * 512e-6, disk_writes=fields[4], written_mb=fields[6] * 512e-6)
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, fields = line.split(":")
        counters.update({f"sent_mb_{name.strip()}": int(fields.split()[8]) / 1e6, f"sent_packets_{name.strip()}": int(fields.split()[9])})
    return counters


start_epoch, duration_seconds = map(float, sys.argv[1:3])
time.sleep(max(0, start_epoch - time.time()))
first_times, first_counters = read_task_times(), read_machine_counters()
time.sleep(duration_seconds)
cores = {"process": Counter(), "thread": Counter(), "run_queue": Counter()}
for key, (name, seconds) in read_task_times().items():
    cores[key[0]][name] += (seconds - first_times.get(key, (name, 0))[1]) / duration_seconds
cores["thread"]["(ended threads)"] = cores["process"]["java"] - cores["thread"].total()
cores["machine"] = {name: (value - first_counters[name]) / duration_seconds for name, value in read_machine_counters().items()}
print(json.dumps({kind: {name: round(value, 3) for name, value in values.items() if value >= 0.005} for kind, values in cores.items()}))
