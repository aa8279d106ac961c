package io.livemirror.workload.cli;

import io.livemirror.workload.suite.SuiteData;
import io.livemirror.workload.suite.SuiteQuery;
import io.livemirror.workload.tpch.TpchData;
import io.livemirror.workload.tpch.TpchQueries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code livemirror tpch}. */
@Command(
        name = "tpch",
        description =
                "Times the 22 TPC-H queries on Livemirror and then on DuckDB, with the same rows and cores, and compares their answers. Scale factor 1 is about 8.7 million rows.")
public final class TpchCommand extends SuiteCommand {
    @Override
    SuiteData createData() {
        return new TpchData(scaleFactor);
    }

    @Override
    List<SuiteQuery> readQueries() throws IOException {
        List<SuiteQuery> queries = new ArrayList<>();
        for (int queryNumber = 1; queryNumber <= TpchQueries.QUERY_COUNT; queryNumber++) {
            String sql = TpchQueries.readQuery(queryNumber, scaleFactor);
            queries.add(new SuiteQuery(Integer.toString(queryNumber), sql, sql));
        }
        return queries;
    }
}
