"""Runs static analysis, every JUnit class and the short suite of scripts from one queue, and lists the failures last.

A pattern selects by simple class name (ReplayTest), by module (storage), or with wildcards by name ('*/kafka.*', 'repro/*').
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from fnmatch import fnmatchcase
from pathlib import Path

from costs import Cost, read_costs, write_costs
from job_queue import JobQueue, Limits, Outcome
from jobs import HOME, Job, JobFactory, build_project
from usage import read_available_mebibytes

FAILED_NAMES_FILE = HOME / "target/failed-tests.txt"
LOG_TAIL_LINE_COUNT = 60


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bin/test", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("patterns", nargs="*")
    parser.add_argument("--full", action="store_true", help="add the open bugs, the history checkers and the upgrade from 0.6.0")
    parser.add_argument("--failed", action="store_true", help="select the failures of the last run")
    parser.add_argument("--repeat", type=int, default=1, metavar="COUNT", help="run each job this often, concurrently")
    parser.add_argument("--record", action="store_true", help="write the costs of the passed jobs to costs.tsv")
    parser.add_argument("--no-build", action="store_true", help="use the classes of the last run")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--memory-gib", type=int, default=read_available_mebibytes() * 4 // 5 // 1024)
    parser.add_argument("--timeout", type=int, default=1200, help="seconds per job")
    parser.add_argument("--log-directory", type=Path, default=HOME / "target/test-logs")
    parser.add_argument("-D", action="append", default=[], dest="properties", metavar="NAME=VALUE", help="a system property of the tests")
    options = parser.parse_args()
    if options.failed:
        options.patterns += FAILED_NAMES_FILE.read_text().split() if FAILED_NAMES_FILE.exists() else []
        if not options.patterns:
            parser.error("the last run has no failure")
    return options


def matches_pattern(job: Job, pattern: str) -> bool:
    return pattern in (job.name, job.name.partition("/")[0], re.split("[./]", job.name)[-1]) or fnmatchcase(job.name, pattern)


def select_jobs(factory: JobFactory, options: argparse.Namespace) -> list[Job]:
    jobs = [factory.create_analysis_job(), *factory.list_class_jobs(), *factory.list_script_jobs(options.full)]
    if unknown_patterns := [pattern for pattern in options.patterns if not any(matches_pattern(job, pattern) for job in jobs)]:
        sys.exit(f"no class or script matches patterns={unknown_patterns}")
    jobs = [job for job in jobs if not options.patterns or any(matches_pattern(job, pattern) for pattern in options.patterns)]
    return [job.create_repetition(number) for number in range(1, options.repeat + 1) for job in jobs] if options.repeat > 1 else jobs


def record_costs(jobs: list[Job], outcomes: list[Outcome], is_whole_suite: bool) -> None:
    """A run of the whole suite also removes the records of deleted jobs."""
    passed_labels = {outcome.job.label for outcome in outcomes if not outcome.failure}
    failed_names = {job.name for job in jobs if job.label not in passed_labels}
    measured: dict[str, Cost] = {}
    for outcome in outcomes:
        if outcome.job.name not in failed_names:
            measured[outcome.job.name] = measured.get(outcome.job.name, Cost(0, 0, 0)).add_shard(outcome.cost)
    write_costs({name: cost for name, cost in read_costs().items() if not is_whole_suite or name in failed_names} | measured)


def print_summary(outcomes: list[Outcome], job_count: int, seconds: float) -> None:
    failures = [outcome for outcome in outcomes if outcome.failure]
    for outcome in failures:
        lines = outcome.job.log_path.read_text(errors="replace").splitlines()
        start = next((index for index, line in enumerate(lines) if line.startswith("Failures (")), max(0, len(lines) - LOG_TAIL_LINE_COUNT))
        print(f"\n=== {outcome.job.label}", *(line[:300] for line in lines[start:start + LOG_TAIL_LINE_COUNT]), sep="\n")
    counts = [outcome.job.result_path.read_text().split() for outcome in outcomes if outcome.job.result_path and not outcome.failure]
    print(f"\n{len(outcomes) - len(failures)} of {job_count} jobs passed in {seconds:.0f} s, with "
          f"{sum(int(passed) for passed, _ in counts)} passed and {sum(int(skipped) for _, skipped in counts)} skipped tests")
    for outcome in failures:
        print(f"FAILED {outcome.job.label}: {outcome.failure}; see {outcome.job.log_path}")
    if failures:
        print("`bin/test --failed` repeats these")


def main() -> int:
    start_time = time.monotonic()
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.full and "LIVEMIRROR_0_6_0" not in os.environ:
        os.environ["LIVEMIRROR_0_6_0"] = subprocess.check_output([HOME / "tools/repro/build-release", "0_6_0"], text=True).strip()
    log_directory = options.log_directory.resolve()
    log_directory.mkdir(parents=True, exist_ok=True)
    jobs = select_jobs(JobFactory(read_costs(), log_directory, [f"-D{text}" for text in options.properties]), options)
    if not options.no_build:
        try:
            build_project()
        except subprocess.CalledProcessError:
            sys.exit("FAILED the build")
    outcomes = JobQueue(jobs, Limits(options.cores, options.memory_gib * 1024, options.timeout)).run_jobs()
    FAILED_NAMES_FILE.write_text("".join(f"{outcome.job.name}\n" for outcome in outcomes if outcome.failure))
    if options.record and options.repeat == 1:
        record_costs(jobs, outcomes, options.full and not options.patterns)
    print_summary(outcomes, len(jobs), time.monotonic() - start_time)
    return 0 if sum(not outcome.failure for outcome in outcomes) == len(jobs) else 1


sys.exit(main())
