#!/usr/bin/env python3
"""Usage: summarize.py FILE... Prints the median, 90th percentile and maximum of each figure in the machines' resources.log."""
import json, sys
from pathlib import Path

samples = [json.loads(Path(name).read_text()) for name in sys.argv[1:]]
for kind in "machine", "process", "thread", "run_queue":
    print(f"{kind}, per second; median/90%/highest of {len(samples)} machines:")
    names = {name for sample in samples for name in sample[kind]}
    columns = {name: sorted(sample[kind].get(name, 0) for sample in samples) for name in names}
    for name, values in sorted(columns.items(), key=lambda item: -sum(item[1]))[:14]:
        print(f" {name} {values[len(values) // 2]:.2f}/{values[len(values) * 9 // 10]:.2f}/{values[-1]:.2f}")
