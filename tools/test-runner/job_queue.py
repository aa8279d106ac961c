"""Runs jobs from one queue, longest first, as far as their recorded cores and memory fit."""

import os
import signal
import subprocess
import time
from collections import deque
from contextlib import suppress
from dataclasses import dataclass

from costs import Cost
from jobs import Job
from usage import MARKER_VARIABLE, UsageMonitor, read_runnable_thread_count

POLL_SECONDS = 0.1
SAMPLE_SECONDS = 1
# A job's average hides its bursts, such as the start of a cluster. Above this load no job starts, so that none starves into a timeout.
MAX_RUNNABLE_THREADS_PER_CORE = 1.25
CORES_PER_GUARANTEED_JOB = 4
MIN_JOB_CORE_COUNT = 0.5


@dataclass(frozen=True)
class Limits:
    core_count: int
    memory_mebibytes: int
    timeout_seconds: int


@dataclass(frozen=True)
class Outcome:
    job: Job
    failure: str | None
    cost: Cost


@dataclass(frozen=True)
class RunningJob:
    job: Job
    process: subprocess.Popen[bytes]
    marker: str
    start_time: float


class JobQueue:
    def __init__(self, jobs: list[Job], limits: Limits) -> None:
        self.pending = deque(sorted(jobs, key=lambda job: -job.cost.seconds))
        self.job_count = len(jobs)
        self.limits = limits
        self.running: list[RunningJob] = []
        self.outcomes: list[Outcome] = []
        self.monitor = UsageMonitor()
        self.runnable_thread_count = 0.0

    def run_jobs(self) -> list[Outcome]:
        """Return the outcomes, which lack the unfinished jobs after an interrupt."""
        sample_time = 0.0
        try:
            while self.pending or self.running:
                self.runnable_thread_count += (read_runnable_thread_count() - self.runnable_thread_count) / 4
                if self.pending and self.can_start(self.pending[0]):
                    self.start_job(self.pending.popleft())
                time.sleep(POLL_SECONDS)
                if time.monotonic() - sample_time > SAMPLE_SECONDS:
                    sample_time = time.monotonic()
                    self.monitor.sample_processes()
                for running in list(self.running):
                    self.poll_job(running)
        except KeyboardInterrupt:
            print("interrupted")
        finally:
            for running in self.running:
                self.kill_processes(running)
        return self.outcomes

    def can_start(self, job: Job) -> bool:
        costs = [job.cost, *(running.job.cost for running in self.running)]
        is_overloaded = self.runnable_thread_count > MAX_RUNNABLE_THREADS_PER_CORE * (os.cpu_count() or 1)
        return not self.running or (
            sum(max(MIN_JOB_CORE_COUNT, cost.compute_core_count()) for cost in costs) <= self.limits.core_count
            and sum(cost.memory_mebibytes for cost in costs) <= self.limits.memory_mebibytes
            and (not is_overloaded or len(costs) <= self.limits.core_count // CORES_PER_GUARANTEED_JOB))

    def start_job(self, job: Job) -> None:
        marker = f"{os.getpid()}:{job.label}"
        command = job.command
        if job.result_path:
            job.result_path.unlink(missing_ok=True)
            command = [*command, str(job.result_path)]
        with job.log_path.open("w") as log:
            process = subprocess.Popen(command, cwd=job.directory, env={**os.environ, **job.environment, MARKER_VARIABLE: marker},
                                       stdin=subprocess.DEVNULL, stdout=log, stderr=subprocess.STDOUT, start_new_session=True)
        self.running.append(RunningJob(job, process, marker, time.monotonic()))
        # The load follows a start only after some polls.
        self.runnable_thread_count += 2 * job.cost.compute_core_count()

    def poll_job(self, running: RunningJob) -> None:
        seconds = time.monotonic() - running.start_time
        process_id, wait_status, resources = os.wait4(running.process.pid, os.WNOHANG)
        if process_id:
            running.process.returncode = os.waitstatus_to_exitcode(wait_status)
            failure = describe_failure(running.job, running.process.returncode)
        elif seconds > self.limits.timeout_seconds:
            failure = f"timeout after {seconds:.0f} s"
        else:
            return
        self.kill_processes(running)
        self.running.remove(running)
        cpu_seconds = max(resources.ru_utime + resources.ru_stime, self.monitor.get_cpu_seconds(running.marker))
        peak_bytes = max(resources.ru_maxrss * 1024, self.monitor.peak_bytes[running.marker])
        self.outcomes.append(Outcome(running.job, failure, Cost(round(seconds), round(cpu_seconds), peak_bytes >> 20)))
        print(f"[{len(self.outcomes)}/{self.job_count}] {'FAILED' if failure else 'passed'} {seconds:4.0f} s {running.job.label}", flush=True)

    def kill_processes(self, running: RunningJob) -> None:
        """Kill the job and every server that it has left running."""
        self.monitor.sample_processes()
        for process_id in self.monitor.process_ids.get(running.marker, []):
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
        running.process.kill()
        running.process.wait()


def describe_failure(job: Job, exit_status: int) -> str | None:
    if exit_status != 0:
        return f"exit status {exit_status}"
    return "its JVM exited before the last test" if job.result_path and not job.result_path.exists() else None
