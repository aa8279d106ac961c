package io.livemirror.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.sql.ast.DefinitionStatement.CreateRole;
import io.livemirror.sql.ast.DefinitionStatement.CreateSource;
import io.livemirror.sql.ast.DefinitionStatement.CreateTable;
import io.livemirror.sql.ast.DefinitionStatement.CreateView;
import io.livemirror.sql.ast.DefinitionStatement.Grant;
import io.livemirror.sql.ast.DefinitionStatement.GrantTarget;
import io.livemirror.sql.ast.DefinitionStatement.RoleOptions;
import io.livemirror.sql.ast.DefinitionStatement.SourceDatabase;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.ast.SessionStatement.Begin;
import io.livemirror.sql.ast.SessionStatement.Fetch;
import io.livemirror.sql.ast.SessionStatement.IsolationLevel;
import io.livemirror.sql.ast.SessionStatement.RollbackToSavepoint;
import io.livemirror.sql.ast.SessionStatement.SetSetting;
import io.livemirror.sql.ast.SessionStatement.ShowSetting;
import io.livemirror.sql.ast.SessionStatement.TransactionModes;
import io.livemirror.sql.ast.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlParserTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " <=> ", quoteCharacter = '"', textBlock = """
            1 + a::bigint * 2 <=> 1 + ((a::bigint) * 2)
            -a ^ 2 <=> (-a) ^ 2
            -1::text <=> -(1::text)
            a || b + c = d <=> (a || (b + c)) = d
            NOT a = b IS NULL OR c AND d <=> (NOT ((a = b) IS NULL)) OR (c AND d)
            a BETWEEN b AND c AND d <=> (a BETWEEN b AND c) AND d
            a LIKE b || c = d <=> (a ~~ (b || c)) = d
            a AT TIME ZONE b + c <=> timezone(b, a) + c
            a ->> b = c <=> (a ->> b) = c
            a<-1 <=> a < (-1)
            a IN (b) IS TRUE <=> (a IN (b)) IS TRUE
            CAST(a AS timestamp(3) with time zone) <=> a::timestamptz(3)
            E'\\x41\\n' <=> E'A\\012'
            """)
    void followsPostgresPrecedence(String expression, String expected) {
        assertThat(formatWithoutPositions(expression)).isEqualTo(formatWithoutPositions(expected));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1 FORM t | 42601 | 15 | syntax error at or near "t"
            SELECT '😀', FROM t | 42601 | 13 | syntax error at or near "FROM"
            SELECT (1 | 42601 | 10 | syntax error at end of input
            SELECT 'a | 42601 | 8 | unterminated quoted string at or near "'a"
            SELECT /*+ max_staleness 5 */ 1 | 42601 | 32 | invalid hint: expected the form max_staleness(50ms)
            INSERT INTO t VALUES (1) RETURNING * | 0A000 | 26 | RETURNING is not supported
            WITH d AS (DELETE FROM t) SELECT 1 | 0A000 | 12 | a query that contains DELETE is not supported
            /*+ max_staleness(1s) */ EXECUTE p | 0A000 | 35 | a max_staleness hint outside a query is not supported
            SELECT 1; /*+ max_staleness(1s) */ | 0A000 | 35 | a max_staleness hint outside a query is not supported
            CREATE SEQUENCE s | 0A000 | 8 | CREATE SEQUENCE is not supported
            FETCH BACKWARD 1 c | 0A000 | 7 | the cursor direction BACKWARD is not supported
            SELECT 1 FROM t TABLESAMPLE SYSTEM 1 | 42601 | 36 | syntax error at or near "1"
            """)
    void reportsErrorsWithPositions(String sql, String sqlState, int position, String message) {
        LivemirrorException error = catchThrowableOfType(LivemirrorException.class, () -> SqlParser.parseScript(sql));
        assertThat(List.of(error.getSqlState().getCode(), error.getPosition(), error.getMessage()))
                .containsExactly(sqlState, position, message);
    }

    @Test
    void splitsScriptsAndAssignsHints() {
        List<ParsedStatement> statements = SqlParser.parseScript(
                "\uFEFF-- comment\r\n/*+ max_staleness(50ms) */ SELECT ';';;\r\nSELECT 2; SELECT 3 /*+ MAX_STALENESS('1 s') */");
        assertThat(statements).extracting(ParsedStatement::text).containsExactly("SELECT ';'", "SELECT 2", "SELECT 3");
        assertThat(statements)
                .extracting(parsed -> ((Statement.Select) parsed.statement()).stalenessHints())
                .containsExactly(List.of("50ms"), List.of(), List.of("1 s"));
        assertThat(SqlParser.parseScript(" /* only a comment */ ;")).isEmpty();
    }

    @Test
    void parsesDefinitions() {
        CreateTable table = (CreateTable) parseStatement("""
                CREATE TABLE IF NOT EXISTS s."T" (id int NOT NULL REFERENCES o (id) ON DELETE SET NULL, n numeric(7, 3) DEFAULT -1 NOT NULL CHECK (n < 5),
                  CONSTRAINT pk PRIMARY KEY (id, n), SHARD KEY (id))""");
        assertThat(List.of(table.name().toString(), table.primaryKey(), table.shardKey()))
                .containsExactly("s.T", List.of("id", "n"), List.of("id"));
        assertThat(table.columns())
                .extracting(column -> column.type().name() + column.type().modifiers() + column.notNull())
                .containsExactly("int4[]true", "numeric[7, 3]true");
        assertThat(parseStatement("CREATE SOURCE s FROM POSTGRES 'url' PUBLICATION 'p' WITH (staged = true)"))
                .isEqualTo(new CreateSource(
                        "s",
                        false,
                        new SourceDatabase("postgres", "url"),
                        Map.of("publication", "p", "staged", "true")));
        assertThat(parseStatement("CREATE USER u WITH PASSWORD 'p' NOSUPERUSER"))
                .isEqualTo(new CreateRole("u", new RoleOptions(true, false, "p"), List.of()));
        assertThat(((CreateView) parseStatement("CREATE VIEW v AS SELECT  1 -- end")).queryText())
                .isEqualTo("SELECT  1");
        assertThat(((Grant) parseStatement("REVOKE SELECT (a, b) ON source FROM u")).target())
                .isEqualTo(GrantTarget.TABLE);
        assertThat(((Grant) parseStatement("GRANT INGEST ON SOURCE s TO u")).target())
                .isEqualTo(GrantTarget.SOURCE);
    }

    @Test
    void parsesSessionStatements() {
        assertThat(parseStatement("SET LOCAL search_path TO a, \"B\""))
                .isEqualTo(new SetSetting("search_path", "a, \"B\"", true));
        assertThat(parseStatement("SET TIME ZONE -7")).isEqualTo(new SetSetting("timezone", "-7", false));
        assertThat(parseStatement("SHOW TRANSACTION ISOLATION LEVEL"))
                .isEqualTo(new ShowSetting("transaction_isolation"));
        assertThat(parseStatement("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"))
                .isEqualTo(new Begin(new TransactionModes(IsolationLevel.REPEATABLE_READ, true), false));
        assertThat(parseStatement("ROLLBACK TO SAVEPOINT p")).isEqualTo(new RollbackToSavepoint("p"));
        assertThat(parseStatement("FETCH FORWARD ALL FROM c")).isEqualTo(new Fetch("c", Long.MAX_VALUE, false));
        assertThat(((Statement.CopyTo) parseStatement("COPY t (a) TO STDOUT WITH CSV HEADER NULL AS 'x'")).options())
                .isEqualTo(Map.of("format", "csv", "header", "true", "null", "x"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"(", "NOT ", "- ", "abs(", "(SELECT ", "1 + ", "ARRAY[", "* FROM (SELECT "})
    void refusesExcessiveNesting(String prefix) {
        assertThatThrownBy(() -> SqlParser.parseScript("SELECT " + prefix.repeat(100_000) + "1"))
                .hasMessage("statement exceeds the nesting limit of 400 levels");
    }

    /** Frames are largest in C1-compiled code, which runs only after some repetitions. */
    @Test
    void nestingLimitFitsTheStackInEveryCompilationTier() {
        String sql = "SELECT " + "abs(".repeat(1_000) + "1";
        for (int repetition = 0; repetition < 200; repetition++) {
            assertThatThrownBy(() -> SqlParser.parseScript(sql))
                    .hasMessage("statement exceeds the nesting limit of 400 levels");
        }
    }

    private static Statement parseStatement(String sql) {
        return SqlParser.parseScript(sql).getFirst().statement();
    }

    private static String formatWithoutPositions(String expression) {
        return parseStatement("SELECT " + expression).toString().replaceAll("position=\\d+", "");
    }
}
