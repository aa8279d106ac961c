package io.livemirror.workload.cli;

import io.livemirror.workload.suite.StarData;
import io.livemirror.workload.suite.SuiteData;
import io.livemirror.workload.suite.SuiteQuery;
import io.livemirror.workload.suite.WebData;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code livemirror queries}. */
@Command(
        name = "queries",
        description =
                "Times analytic queries over skewed, text-heavy tables on Livemirror and then on DuckDB, with the same rows and cores, and compares their answers. Scale factor 1 is 1.7 million rows.")
public final class QueriesCommand extends SuiteCommand {
    @Option(names = "--holdout", description = "Runs a second suite, which was written after most of the tuning.")
    boolean runsHoldoutSuite;

    @Option(
            names = "--extra",
            description = "Runs a third suite of longer queries, for which the engine has been tuned little.")
    boolean runsExtraSuite;

    @Option(
            names = "--star",
            description = "Runs 30 reports on a star schema, which has 2.8 million rows at scale factor 1.")
    boolean runsStarSuite;

    @Override
    SuiteData createData() {
        return runsStarSuite ? new StarData(scaleFactor) : new WebData(scaleFactor);
    }

    @Override
    List<SuiteQuery> readQueries() throws IOException {
        WorkloadOptions.checkOption(!(runsHoldoutSuite && runsExtraSuite), "--holdout and --extra exclude each other");
        if (runsStarSuite) {
            WorkloadOptions.checkOption(!runsHoldoutSuite && !runsExtraSuite, "--star excludes --holdout and --extra");
            return SuiteQuery.readQueries("star.sql");
        }
        return SuiteQuery.readQueries(runsHoldoutSuite ? "holdout.sql" : runsExtraSuite ? "extra.sql" : "main.sql");
    }
}
