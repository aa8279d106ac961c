package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.TransientMemberDetector;
import io.livemirror.distribution.fixture.TestPostgres;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The checksum covers all that a reading of the publication depends on, and no unpublished table. */
class CatalogChecksumTest {
    private static final int UNPUBLISHED_TABLE_COUNT = 1000;

    private static TestPostgres postgres;
    private static int shardCount;

    private SourceConnection connection;

    @BeforeAll
    static void startServer() throws IOException {
        postgres = new TestPostgres();
    }

    @AfterAll
    static void stopServer() throws Exception {
        postgres.close();
    }

    @BeforeEach
    void createTables() throws SQLException {
        connection = new SourceConnection(
                Shard.create(postgres, "shard_" + ++shardCount).connect());
        connection.execute("""
            CREATE SCHEMA listed; CREATE UNLOGGED TABLE listed.cache (id int PRIMARY KEY);
            CREATE TYPE mood AS ENUM ('good'); CREATE DOMAIN moods AS mood[];
            CREATE TABLE address (street text); CREATE TYPE contact AS (homes address[]);
            CREATE TYPE bound AS (low int); CREATE TYPE span AS RANGE (subtype = bound);
            CREATE TABLE item (id int PRIMARY KEY, code int NOT NULL, moods moods, contact contact, spans span_multirange);
            CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE spare (id int PRIMARY KEY); CREATE TABLE outsider (id int PRIMARY KEY);
            CREATE PUBLICATION selected FOR TABLE item, event, TABLES IN SCHEMA listed""");
    }

    @AfterEach
    void closeConnection() {
        connection.close();
    }

    @Test
    void noticesEachChangeOfThePublishedTables() throws SQLException {
        Publication previous = Publication.read(connection, "selected");
        for (String statement : """
                ALTER TABLE item ADD note text
                ALTER TABLE item RENAME note TO remark
                ALTER TABLE item ADD total int GENERATED ALWAYS AS (id + 1) STORED
                ALTER TABLE item ALTER total DROP EXPRESSION
                TRUNCATE item
                ALTER TABLE item DROP CONSTRAINT item_pkey
                CREATE UNIQUE INDEX item_code ON item (code); ALTER TABLE item REPLICA IDENTITY USING INDEX item_code
                DROP INDEX item_code
                ALTER TYPE mood RENAME TO state
                ALTER TYPE state RENAME VALUE 'good' TO 'valid'
                ALTER TYPE contact SET SCHEMA listed
                ALTER TABLE address ADD city text
                ALTER TABLE address DROP street
                ALTER TYPE bound ADD ATTRIBUTE high int
                CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (0) TO (9) PARTITION BY RANGE (id)
                ALTER TABLE event_1 ATTACH PARTITION spare FOR VALUES FROM (0) TO (5)
                TRUNCATE spare
                ALTER TABLE spare SET UNLOGGED
                ALTER TABLE spare SET LOGGED
                ALTER TABLE event_1 DETACH PARTITION spare
                ALTER TABLE listed.cache SET LOGGED
                CREATE TABLE listed.added (id int PRIMARY KEY)
                CREATE TABLE child () INHERITS (listed.added)
                ALTER TABLE child RENAME TO descendant
                ALTER TABLE outsider SET SCHEMA listed
                ALTER TABLE listed.outsider SET SCHEMA public
                ALTER SCHEMA listed RENAME TO renamed
                ALTER PUBLICATION selected ADD TABLE outsider
                ALTER TABLE outsider ADD target regclass
                ALTER TABLE spare RENAME TO former
                ALTER TABLE outsider DROP target, ADD kinds regtype[]
                CREATE TYPE unused AS (id int)
                DROP TABLE outsider
                DROP PUBLICATION selected; CREATE PUBLICATION selected FOR ALL TABLES
                CREATE TABLE last (id int PRIMARY KEY)""".lines().toList()) {
            connection.execute(statement);
            Publication current = Publication.readAgain(connection, "selected", previous, true);
            assertThat(current.hasSameTables(previous)).as(statement).isFalse();
            previous = current;
        }
    }

    @Test
    void readsNoRowsOfUnpublishedTables() throws SQLException {
        for (int index = 0; index < UNPUBLISHED_TABLE_COUNT; index++) {
            connection.execute("SET synchronous_commit = off; CREATE TABLE other_%d (a int, b int)".formatted(index));
        }
        Publication previous = Publication.read(connection, "selected");
        connection.execute("TRUNCATE other_0; ALTER TABLE other_1 ADD c int PRIMARY KEY DEFAULT 1; DROP TABLE other_2");

        assertThat(Publication.readAgain(connection, "selected", previous, true)
                        .version()
                        .checksum())
                .isEqualTo(previous.version().checksum());

        connection.execute("BEGIN");
        long startCount = countAttributeReads();
        Publication.readAgain(connection, "selected", previous, true);
        assertThat(countAttributeReads() - startCount).isLessThan(UNPUBLISHED_TABLE_COUNT);
    }

    @Test
    void noticesAnUnpublishedTableEachTimeThatItIsBrieflyAMember() throws SQLException {
        connection.execute("CREATE TABLE listed.parent (id int PRIMARY KEY)");
        connection.execute("SELECT pg_create_logical_replication_slot('follower', 'pgoutput', true)");
        TransientMemberDetector detector = new TransientMemberDetector("follower");
        Publication publication = Publication.read(connection, "selected");
        assertThat(detector.detectMembers(connection, publication)).isEmpty();
        String attachment = "ALTER TABLE event ATTACH PARTITION spare FOR VALUES FROM (0) TO (9); ";
        String partition = attachment + "ALTER TABLE event DETACH PARTITION spare";
        String child = "ALTER TABLE outsider INHERIT listed.parent; ALTER TABLE outsider NO INHERIT listed.parent";

        for (String script : List.of(partition, partition, partition, child, child, attachment + "DROP TABLE spare")) {
            connection.execute(script);
            publication = Publication.readAgain(connection, "selected", publication, true);
            assertThat(detector.detectMembers(connection, publication))
                    .as(script)
                    .isNotEmpty();
            connection.execute("TRUNCATE outsider");
            publication = Publication.readAgain(connection, "selected", publication, true);
            assertThat(detector.detectMembers(connection, publication))
                    .as(script)
                    .isEmpty();
        }
    }

    private long countAttributeReads() throws SQLException {
        return Long.parseLong(connection.queryText("""
            SELECT pg_stat_get_xact_tuples_returned('pg_attribute'::regclass)
                 + pg_stat_get_xact_tuples_returned('pg_attribute_relid_attnum_index'::regclass)"""));
    }
}
