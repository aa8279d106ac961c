package io.livemirror.workload.cli;

import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.CpuAffinity;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose between an existing cluster and a pinned local one, and the format of the report. */
final class TargetOptions {
    @Option(
            names = "--servers",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The ingest addresses of an empty cluster to use. Each node's SQL port is one lower.")
    @Nullable
    List<String> servers;

    @Option(names = "--no-pinning", description = "Lets the clients and the local nodes share all cores.")
    boolean sharesCpus;

    @Option(names = "--json", description = "Prints the report as one JSON object on the last line.")
    boolean printsJson;

    @Nullable
    CpuAffinity divideCpus() throws IOException {
        return sharesCpus ? null : CpuAffinity.divideCpus();
    }

    /** Prints {@code report} and returns the command's exit code. */
    int finishReport(Report report) throws IOException {
        report.printReport(System.out, printsJson);
        return report.hasPassed() ? 0 : 1;
    }
}
