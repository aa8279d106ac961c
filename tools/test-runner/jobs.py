"""Builds the project and lists what bin/test runs: static analysis, each JUnit class, and scripts."""

import os
import re
import runpy
import subprocess
from dataclasses import dataclass, field, replace
from pathlib import Path

from costs import DEFAULT_CLUSTER_COST, DEFAULT_MODULE_COST, Cost

RUNNER_DIRECTORY = Path(__file__).resolve().parent
HOME = RUNNER_DIRECTORY.parents[1]
RUNNER_CLASSES = HOME / "target/test-runner"
CLASS_PATH_FILE = "target/test-class-path.txt"
MAVEN = [str(HOME / "mvnw"), "--batch-mode", "--no-transfer-progress", "--quiet"]
MAX_SHARD_SECONDS = 240
TEST_ANNOTATION = re.compile(r"^\s*@(Test|ParameterizedTest|RepeatedTest|TestFactory|TestTemplate)\b", re.MULTILINE)
# These classes have little data, and end before the optimizing compiler's work on them and their nodes would pay off.
C1_ONLY_NAMES = re.compile(r"connector-trino/.*|distribution/(client|postgres|sources)\.(?!ShardBenchmark|PgbenchFault).*")
C1_OPTIONS = ["-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=256m"]
NODE_OPTIONS_VARIABLE = "LIVEMIRROR_NODE_JAVA_OPTIONS"


@dataclass(frozen=True)
class Job:
    """One process. `name` is shared by the shards of a class, and `label` is unique. A class gets `result_path` as its last argument, and must write it."""
    name: str
    label: str
    command: list[str]
    directory: Path
    cost: Cost
    log_path: Path
    result_path: Path | None = None
    environment: dict[str, str] = field(default_factory=dict)

    def create_repetition(self, number: int) -> "Job":
        log_path = self.log_path.with_suffix(f".run{number}.log")
        return replace(self, label=f"{self.label}.run{number}", log_path=log_path,
                       result_path=self.result_path and log_path.with_suffix(".result"))


@dataclass(frozen=True)
class JobFactory:
    costs: dict[str, Cost]
    log_directory: Path
    java_options: list[str]

    def list_class_jobs(self) -> list[Job]:
        jobs = []
        for path in sorted(HOME.glob("*/src/test/java/**/*.java")):
            source = path.read_text()
            is_abstract = re.search(rf"\b(abstract class|interface) {path.stem}\b", source)
            if not is_abstract and (path.stem.endswith("Test") or TEST_ANNOTATION.search(source)):
                jobs += self.create_shards(path, is_ordered="@TestMethodOrder" in source)
        return jobs

    def create_shards(self, path: Path, is_ordered: bool) -> list[Job]:
        module, _, _, _, *package, _ = path.relative_to(HOME).parts
        name = f"{module}/{'.'.join([*package[2:], path.stem]).removeprefix(module.replace('-', '.') + '.')}"
        cost = self.costs.get(name, DEFAULT_CLUSTER_COST if module == "distribution" else DEFAULT_MODULE_COST)
        shard_count = 1 if is_ordered else cost.seconds // MAX_SHARD_SECONDS + 1
        compiler_options = C1_OPTIONS if C1_ONLY_NAMES.fullmatch(name) else []
        environment = {NODE_OPTIONS_VARIABLE: " ".join([*compiler_options, os.environ.get(NODE_OPTIONS_VARIABLE, "")])}
        jobs = []
        for index in range(shard_count):
            label = name if shard_count == 1 else f"{name}.{index + 1}of{shard_count}"
            log_path = self.format_log_path(label)
            result_path = log_path.with_suffix(".result")
            command = [format_java_path("java"), f"@{HOME}/bin/jvm.options", "--add-modules=jdk.incubator.vector", "-ea", "-Xmx3g",
                       f"-Dlivemirror.home={HOME}", *compiler_options, *self.java_options,
                       f"@{RUNNER_CLASSES}/{module}.options", "ClassRunner", ".".join([*package, path.stem]),
                       str(index), str(shard_count)]
            jobs.append(Job(name, label, command, HOME / module, cost.divide_time(shard_count), log_path, result_path, environment))
        return jobs

    def list_script_jobs(self, is_full: bool) -> list[Job]:
        """Outside CI, this omits a script whose tools are not installed."""
        repro = runpy.run_path(str(HOME / "tools/repro/run"))
        jobs = []
        for script in repro["select_suite"](is_full):
            if "CI" not in os.environ and (requirement := repro["find_missing_requirement"](script)):
                print(f"{script.bug_id} {script.command} is skipped: it needs {requirement}")
                continue
            command = [str(HOME / "tools/repro/run"), "--log-directory", str(self.log_directory / "repro"), "--command", script.command]
            jobs.append(self.create_job(f"repro/{script.command}".replace(" ", "_"), command))
        return jobs

    def create_analysis_job(self) -> Job:
        return self.create_job("analysis", [*MAVEN, "--threads", "3", "--activate-profiles", "analysis", "spotless:check", "test-compile"])

    def create_job(self, name: str, command: list[str]) -> Job:
        return Job(name, name, command, HOME, self.costs.get(name, DEFAULT_CLUSTER_COST), self.format_log_path(name))

    def format_log_path(self, label: str) -> Path:
        return self.log_directory / f"{label.replace('/', '.')}.log"


def format_java_path(program: str) -> str:
    return f"{os.environ['JAVA_HOME']}/bin/{program}"


def build_project() -> None:
    """Build the jars that the nodes run, the test classes, ClassRunner, and an options file with each module's class path."""
    subprocess.run([HOME / "bin/livemirror", "--version"], check=True)
    subprocess.run([*MAVEN, "--threads", "0.5C", "test-compile", "dependency:build-classpath", f"-Dmdep.outputFile={CLASS_PATH_FILE}"],
                   cwd=HOME, check=True)
    services = RUNNER_CLASSES / "META-INF/services"
    services.mkdir(parents=True, exist_ok=True)
    (services / "org.junit.jupiter.api.extension.Extension").write_text("ClassRunner$ShardCondition\n")
    for path in HOME.glob(f"*/{CLASS_PATH_FILE}"):
        class_path = f"{path.parent}/test-classes:{path.parent}/classes:{path.read_text()}:{RUNNER_CLASSES}"
        (RUNNER_CLASSES / f"{path.parents[1].name}.options").write_text(f'-cp "{class_path}"\n')
    subprocess.run([format_java_path("javac"), f"@{RUNNER_CLASSES}/core.options", "-Xlint:all,-classfile,-path", "-Werror",
                    "-d", RUNNER_CLASSES, RUNNER_DIRECTORY / "ClassRunner.java"], check=True)
