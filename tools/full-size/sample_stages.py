#!/usr/bin/env python3
"""Usage: sample_stages.py START_EPOCH SECONDS. Prints the sources' lag at the end of each stage, as the local node reports it."""
import sys, time
from collections import Counter
from itertools import accumulate
from pathlib import Path
from statistics import mean

sys.path.insert(0, str(Path(__file__).parent.parent / "repro" / "lib"))
from pgwire import Connection

STAGES = ["sender", "network", "admission", "sync", "replay", "report", "pause"]


def get_percentile(values, percent):
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, len(ordered) * percent // 100)]


start_epoch, duration_seconds = map(float, sys.argv[1:3])
time.sleep(max(0, start_epoch - time.time()))
connection, samples = Connection(5440), []
while time.time() < start_epoch + duration_seconds:
    rows = connection.execute(f"SELECT name, {', '.join(f'{stage}_lag_ms' for stage in STAGES)} FROM system.sources").rows
    samples.append({name: list(accumulate(map(float, durations))) for name, *durations in rows if None not in durations})
    time.sleep(0.197)
samples = [sample for sample in samples if sample]
print(f"age in ms of the median/90%/last source; median of {len(samples)} samples")
for index, stage in enumerate(STAGES):
    ages = [[stage_ages[index] for stage_ages in sample.values()] for sample in samples]
    print(f" {stage}", "/".join(f"{get_percentile([get_percentile(age, percent) for age in ages], 50):.1f}" for percent in (50, 90, 100)))
last_sources = [max(sample.items(), key=lambda item: item[1][-1]) for sample in samples]
print("last source:", Counter(name for name, _ in last_sources).most_common(4))
for label, percent in ("all", 0), ("slowest 10%", 90), ("slowest 1%", 99):
    minimum = get_percentile((ages[-1] for _, ages in last_sources), percent)
    means = [mean(column) for column in zip(*(ages for _, ages in last_sources if ages[-1] >= minimum))]
    print(f" its stages, {label}:", "/".join(f"{end - start:.1f}" for start, end in zip([0, *means], means)))
