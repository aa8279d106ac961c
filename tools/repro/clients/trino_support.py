"""Runs Trino in one process, with only the jars of the plugin directory. The first run downloads Trino with ./mvnw."""

import os
import subprocess
from pathlib import Path

from cluster import LAUNCHER

JAVA = Path(os.environ.get("JAVA_HOME", "/usr/lib/jvm/temurin-25-jdk-amd64"), "bin/java")
HOME = Path(LAUNCHER).resolve().parent.parent
EXCLUSIONS = "".join(f"<exclusion><groupId>io.trino</groupId><artifactId>{name}</artifactId></exclusion>"
                     for name in ("trino-exchange-filesystem", "trino-testing-containers"))
POM = f"""<project><modelVersion>4.0.0</modelVersion><groupId>repro</groupId><artifactId>repro</artifactId><version>1</version>
<dependencyManagement><dependencies><dependency><groupId>com.fasterxml.jackson</groupId><artifactId>jackson-bom</artifactId>
<version>2.22.1</version><type>pom</type><scope>import</scope></dependency></dependencies></dependencyManagement>
<dependencies><dependency><groupId>io.trino</groupId><artifactId>trino-testing</artifactId><version>483</version>
<exclusions>{EXCLUSIONS}</exclusions></dependency></dependencies></project>"""


def run_maven(*arguments: str) -> None:
    subprocess.run(["./mvnw", "--batch-mode", "--quiet", *arguments], check=True, env={**os.environ, "JAVA_HOME": str(JAVA.parents[1])})


def create_trino_command(directory: Path) -> list[str | Path]:
    """Return the command for TrinoQueries.java, up to its argument with the SQL addresses."""
    plugin_directory = HOME / "trino-plugin/livemirror"
    if not plugin_directory.is_dir():
        run_maven("-pl", "connector-trino", "-am", "-Dmaven.test.skip", "package")
        plugin_directory = HOME / "connector-trino/target/plugin/livemirror"
    (directory / "pom.xml").write_text(POM)
    run_maven("-f", str(directory / "pom.xml"), "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath",
              f"-Dmdep.outputFile={directory}/class_path")
    return [JAVA, f"@{HOME}/bin/jvm.options", "--add-modules=jdk.incubator.vector", "-Xmx2g", "-XX:TieredStopAtLevel=1",
            f"-Djava.io.tmpdir={directory}", "-cp", (directory / "class_path").read_text(),
            Path(__file__).with_name("TrinoQueries.java"), plugin_directory]
