package io.livemirror.distribution.sources;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a broker, and databases whose changes Debezium sends to it. */
abstract class KafkaTestBase extends SourceTestBase {
    static final String NEW_SNAPSHOT = "snapshot.mode=always";
    private static final String HEARTBEAT_TABLE =
            "CREATE TABLE heartbeat (id int PRIMARY KEY, beat_count bigint); INSERT INTO heartbeat VALUES (1, 0)";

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
                        shard.execute("UPDATE heartbeat SET beat_count = beat_count + 1");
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
                bigint.unsigned.handling.mode=precise
                enable.time.adjuster=false
                heartbeat.interval.ms=0
                schema.history.internal=io.debezium.storage.file.history.FileSchemaHistory
                schema.history.internal.file.filename=%2$s.history
                %4$s
                """.formatted(
                        shard.server().getPort(),
                        shard.name(),
                        Integer.toUnsignedLong(shard.name().hashCode()),
                        settings));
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
                interval.handling.mode=string
                include.unknown.datatypes=true
                %3$s
                %4$s
                """.formatted(
                        shard.server().getPort(),
                        shard.name(),
                        TestKafka.readHeartbeatSetting().replace("dbz_publication", "mirror"),
                        settings));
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
        return "CREATE SOURCE %s FROM KAFKA '%s' WITH (excluded_tables = 'heartbeat')"
                .formatted(shard.name(), kafka.formatUrl(shard.name()));
    }
}
