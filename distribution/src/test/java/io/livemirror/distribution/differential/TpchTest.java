package io.livemirror.distribution.differential;

import io.livemirror.client.SourceWriter;
import io.livemirror.distribution.differential.QueryComparer.Verdict;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.suite.SuiteLoader;
import io.livemirror.workload.tpch.TpchData;
import io.livemirror.workload.tpch.TpchQueries;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Compares the 22 TPC-H queries with PostgreSQL after a load through the log, and again after changes through it. */
class TpchTest {
    private static final TpchData DATA =
            new TpchData(Double.parseDouble(System.getProperty("tpch.scaleFactor", "0.02")));

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 4"})
    void matchesPostgresBeforeAndAfterChanges(int nodeCount, int sourceCount) throws Exception {
        try (DifferentialDatabases databases = new DifferentialDatabases(nodeCount)) {
            SuiteLoader.loadCluster(DATA, databases.livemirror, databases.client, sourceCount, System.out);
            loadPostgres(databases.postgres);
            compareQueries(databases);
            databases.applyChanges(
                    IntStream.range(0, sourceCount)
                            .mapToObj(SuiteLoader::formatSourceName)
                            .toList(),
                    sources -> {
                        mirrorStatement(
                                databases,
                                sources,
                                "lineitem",
                                "DELETE FROM lineitem WHERE l_orderkey % 7 = 0",
                                SourceWriter::delete);
                        mirrorStatement(
                                databases,
                                sources,
                                "orders",
                                "DELETE FROM orders WHERE o_orderkey % 7 = 0",
                                SourceWriter::delete);
                        mirrorStatement(
                                databases,
                                sources,
                                "lineitem",
                                "UPDATE lineitem SET l_quantity = l_quantity + 25, l_discount = 0.06, l_shipdate = l_shipdate + 40 WHERE l_orderkey % 5 = 0",
                                SourceWriter::update);
                        mirrorStatement(
                                databases,
                                sources,
                                "supplier",
                                "UPDATE supplier SET s_nationkey = 3 WHERE s_suppkey % 9 = 0",
                                SourceWriter::update);
                        mirrorStatement(
                                databases,
                                sources,
                                "part",
                                "UPDATE part SET p_brand = 'Brand#23', p_container = 'MED BOX' WHERE p_partkey % 101 = 0",
                                SourceWriter::update);
                        mirrorStatement(
                                databases,
                                sources,
                                "customer",
                                "INSERT INTO customer SELECT -c_custkey, c_name, c_address, c_nationkey, c_phone, c_acctbal + 1, c_mktsegment, c_comment FROM customer WHERE c_custkey % 11 = 0",
                                SourceWriter::insert);
                    });
            compareQueries(databases);
            if (nodeCount > 1) {
                Sql.execute(databases.livemirror, "SET exchange_min_rows = 0");
                compareQueries(databases);
            }
        }
    }

    private static void loadPostgres(Connection postgres) throws IOException, SQLException {
        for (String tableName : DATA.getTableNames()) {
            Sql.execute(postgres, DATA.formatKeyedDefinition(tableName));
            for (int index = 0; index < DATA.getChunkCount(tableName); index++) {
                String text = DATA.generateChunk(tableName, index).stream()
                        .map(row -> row.stream().map(Object::toString).collect(Collectors.joining("\t", "", "\n")))
                        .collect(Collectors.joining());
                postgres.unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY " + tableName + " FROM STDIN", new StringReader(text));
            }
        }
        Sql.execute(postgres, "CREATE INDEX ON lineitem (l_partkey, l_suppkey); ANALYZE");
    }

    private static void mirrorStatement(
            DifferentialDatabases databases,
            List<SourceWriter> sources,
            String tableName,
            String sql,
            BiConsumer<SourceWriter, ChangeRow> change)
            throws SQLException {
        databases.forEachRow(
                tableName,
                sql + " RETURNING *",
                (row, result) -> change.accept(
                        sources.get(SuiteLoader.findSourceIndex(result.getLong(1), sources.size())), row));
    }

    private static void compareQueries(DifferentialDatabases databases) throws IOException, SQLException {
        for (int queryNumber = 1; queryNumber <= TpchQueries.QUERY_COUNT; queryNumber++) {
            // Query 11's sort key has ties.
            databases.compareQuery(
                    TpchQueries.readQuery(queryNumber, DATA.scaleFactor()),
                    queryNumber != 11,
                    Set.of(Verdict.SAME_ROWS));
        }
        databases.checkComparisons();
    }
}
