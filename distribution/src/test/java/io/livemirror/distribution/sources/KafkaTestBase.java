package io.livemirror.distribution.sources;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.TestKafka;
import io.livemirror.distribution.fixture.TestMysql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a broker, and databases whose changes Debezium sends to it. */
abstract class KafkaTestBase extends SourceTestBase {
    private static final String HEARTBEAT_TABLE =
            "CREATE TABLE heartbeat (id int PRIMARY KEY, beat_count bigint, livemirror_binlog varchar(30), livemirror_time_zone varchar(64), livemirror_gtids varchar(8000)); INSERT INTO heartbeat (id, beat_count) VALUES (1, 0)";

    private static final String HEARTBEAT_SQL = """
            INSERT INTO heartbeat VALUES (if(@@global.binlog_row_value_options = '', 1, unix_timestamp()), 0, concat(@@global.binlog_format, @@global.binlog_row_value_options), @@global.time_zone,
            if(EXISTS (SELECT * FROM performance_schema.global_variables WHERE variable_name = 'rpl_semi_sync_source_enabled' AND variable_value = 'ON'), @@global.gtid_executed, ''))
            AS next ON DUPLICATE KEY UPDATE beat_count = heartbeat.beat_count + 1, livemirror_binlog = next.livemirror_binlog, livemirror_time_zone = next.livemirror_time_zone, livemirror_gtids = next.livemirror_gtids""";

    TestKafka kafka;
    private final ScheduledExecutorService heartbeats = Executors.newSingleThreadScheduledExecutor();

    @BeforeEach
    void startBroker() throws IOException {
        kafka = new TestKafka();
    }

    @AfterEach
    void stopBroker() {
        CloseHelper.closeAll(heartbeats, kafka);
    }

    PostgresShard createShard(TestPostgres server) throws Exception {
        PostgresShard shard = PostgresShard.create(server);
        // A snapshot without a row leaves no record.
        shard.execute(HEARTBEAT_TABLE);
        configureConnector(shard, "");
        return shard;
    }

    /** Debezium runs its heartbeat query for MySQL only when an event arrives, so this updates the table too. */
    MysqlShard createShard(TestMysql server) throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        shard.execute(HEARTBEAT_TABLE);
        configureConnector(shard, "");
        Future<?> _ = heartbeats.scheduleWithFixedDelay(
                () -> {
                    try {
                        shard.execute(HEARTBEAT_SQL);
                    } catch (SQLException _) {
                        // The test has stopped the server.
                    }
                },
                0,
                50,
                TimeUnit.MILLISECONDS);
        return shard;
    }

    void configureConnector(SourceShard shard, String settings) throws Exception {
        if (shard instanceof MysqlShard mysqlShard) {
            configureMysqlConnector(mysqlShard, settings);
        } else {
            configurePostgresConnector((PostgresShard) shard, settings);
        }
    }

    private void configureMysqlConnector(MysqlShard shard, String settings) throws Exception {
        kafka.configureConnector(shard.name(), """
                connector.class=io.debezium.connector.mysql.MySqlConnector
                database.port=%1$d
                database.user=root
                database.server.id=%3$d
                database.include.list=%2$s
                %5$s
                schema.history.internal=io.debezium.storage.file.history.FileSchemaHistory
                schema.history.internal.file.filename=%2$s.history
                %4$s
                """.formatted(
                        shard.server().getPort(),
                        shard.name(),
                        Integer.toUnsignedLong(shard.name().hashCode()),
                        settings,
                        TestKafka.readManualSettings("MySQL", shard.name())));
    }

    private void configurePostgresConnector(PostgresShard shard, String settings) throws Exception {
        kafka.configureConnector(shard.name(), """
                connector.class=io.debezium.connector.postgresql.PostgresConnector
                plugin.name=pgoutput
                publication.name=mirror
                database.port=%1$d
                database.user=postgres
                database.dbname=%2$s
                slot.name=%2$s
                %3$s
                heartbeat.interval.ms=20
                %4$s
                """.formatted(
                        shard.server().getPort(), shard.name(), formatManualSettings(shard), settings));
    }

    static String formatManualSettings(PostgresShard shard) throws IOException {
        return TestKafka.readManualSettings("PostgreSQL", shard.name())
                .replace("dbz_publication", "mirror")
                .replace("'debezium'", "'" + shard.name() + "'");
    }

    /** Follows the manual's remedy. The worker's next start reads MySQL's former snapshot.mode from the connector's file. */
    void takeNewSnapshot(SourceShard shard) throws Exception {
        kafka.stopConnector(shard.name());
        if (shard instanceof MysqlShard) {
            kafka.sendRequest("PATCH", shard.name() + "/config", "{\"snapshot.mode\": \"always\"}");
        } else {
            waitUntil(() -> kafka.sendRequest("DELETE", shard.name() + "/offsets"));
            dropSlot(shard);
        }
        kafka.sendRequest("PUT", shard.name() + "/resume");
    }

    static void dropSlot(SourceShard shard) {
        waitUntil(
                () -> shard.execute(
                        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = current_database()"));
    }

    static void assertRefused(String tableName, String expectedMessage) {
        assertThatThrownBy(() -> queryMirror("TABLE " + tableName), "table %s", tableName)
                .hasFieldOrPropertyWithValue("SQLState", "55000")
                .extracting(Throwable::getCause, InstanceOfAssertFactories.THROWABLE)
                .hasMessageContaining(expectedMessage);
    }

    /** Returns whether the source has stopped at an interrupted transaction. That fails the test unless its records are really damaged. */
    boolean hasJustifiedRefusal(SourceShard shard) throws Exception {
        Matcher refusal =
                Pattern.compile("restarted inside transaction ([^,]+),").matcher(queryStatus(shard, "error"));
        if (!refusal.find()) {
            return false;
        }
        assertThat(DebeziumTransaction.isIntact(kafka.readRecords(shard.name()), refusal.group(1)))
                .as("whether the refused transaction %s is intact", refusal.group(1))
                .isFalse();
        return true;
    }

    String formatCreateSource(SourceShard shard) {
        return "CREATE SOURCE %s FROM KAFKA '%s' WITH (excluded_tables = 'heartbeat', accept_lossy_records = true)"
                .formatted(shard.name(), kafka.formatUrl(shard.name()));
    }
}
