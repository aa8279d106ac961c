package io.livemirror.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.Catalog;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.definition.security.ScramExchange;
import io.livemirror.definition.security.ScramVerifier;
import io.livemirror.pgwire.server.PgwireOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.sql.Connection;
import java.sql.SQLException;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Passwords and TLS, with pgjdbc as the client. */
class AuthenticationTest extends ServerTestBase {
    private static final String WRONG_PASSWORD = "28P01";

    @BeforeEach
    void createRoles() throws IOException {
        client.queryRows("CREATE USER analyst PASSWORD 'pässword'; CREATE ROLE locked PASSWORD 'known'");
    }

    @Test
    void roleWithAPasswordAlwaysNeedsIt() throws SQLException {
        assertAccepted(server.getPort(), "user=analyst&password=pässword");
        assertRefused(server.getPort(), "user=analyst&password=password", WRONG_PASSWORD);
        assertRefused(server.getPort(), "user=analyst", "08004");
        assertRefused(server.getPort(), "user=locked&password=known", "28000");
    }

    @Test
    void secureListenerTreatsUnknownRolesLikeWrongPasswords() throws IOException {
        int port = server.addListener(new PgwireOptions(TestServer.ANY_PORT, null, true));
        assertRefused(port, "user=nobody&password=x", WRONG_PASSWORD);
        assertRefused(port, "user=livemirror&password=x", WRONG_PASSWORD);
        try (WireClient skipping = new WireClient(port)) {
            skipping.sendMessage('\0', WireClient.PROTOCOL_VERSION, "user", "analyst", "");
            assertThat(skipping.runQuery("SELECT 1"))
                    .hasSize(2)
                    .startsWith("R 10")
                    .last()
                    .asString()
                    .startsWith("E 08P01 FATAL");
        }
    }

    @Test
    void tlsIsRequiredAndBindsTheChannel() throws Exception {
        int port = server.addListener(new PgwireOptions(TestServer.ANY_PORT, createTlsContext(), true));
        assertAccepted(port, "user=analyst&password=pässword&sslmode=require&channelBinding=require");
        assertAccepted(port, "user=analyst&password=pässword&sslmode=require&channelBinding=disable");
        assertRefused(port, "user=analyst&password=wrong&sslmode=require", WRONG_PASSWORD);
        assertRefused(port, "user=analyst&password=pässword&sslmode=disable", "28000");
    }

    @Test
    void saltOfAnUnknownRoleDependsOnlyOnTheClusterAndTheName() {
        assertThat(ScramVerifier.forRole(Catalog.createInitial("cluster"), "nobody")
                        .salt())
                .asHexString()
                .isEqualTo("EE4E7BA82B4A95890A45C883B35CAA3D");
    }

    @Test
    void removedChannelBindingOfferIsDetected() {
        ScramVerifier verifier = ScramVerifier.fromPassword("x");
        assertThatThrownBy(() -> new ScramExchange(verifier, "hash".getBytes(UTF_8), "SCRAM-SHA-256", "y,,n=,r=nonce"))
                .isInstanceOf(LivemirrorException.class)
                .hasMessageContaining("channel binding");
    }

    @Test
    void onlyAVerifierIsStoredAndNoRelationShowsIt() throws Exception {
        String verifier =
                server.getCatalogService().getCatalog().findRole("analyst").scramVerifier();
        assertThat(verifier).startsWith("SCRAM-SHA-256$4096:");
        assertThat(client.queryRows("TABLE pg_roles; TABLE pg_user")).noneMatch(row -> row.contains("SCRAM"));
        client.queryRows("CREATE USER copy_of_analyst PASSWORD '" + verifier + "'");
        assertAccepted(server.getPort(), "user=copy_of_analyst&password=pässword");
        assertThat(ScramVerifier.parse(verifier).matchesPassword("pässword")).isTrue();
        assertThat(ScramVerifier.parse(verifier).matchesPassword(verifier)).isFalse();
    }

    private static void assertAccepted(int port, String parameters) throws SQLException {
        try (Connection connection = TestServer.connectJdbc(port, parameters)) {
            assertThat(connection.isValid(0)).isTrue();
        }
    }

    private static void assertRefused(int port, String parameters, String sqlStateCode) {
        assertThatThrownBy(() -> TestServer.connectJdbc(port, parameters))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(sqlStateCode));
    }

    private SSLContext createTlsContext() throws Exception {
        Path file = directory.resolve("server.p12");
        String password = "test-store";
        Path keytool = Path.of(System.getProperty("java.home"), "bin", "keytool");
        Process process = new ProcessBuilder(
                        keytool.toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=localhost",
                        "-keystore",
                        file.toString(),
                        "-storepass",
                        password)
                .start();
        assertThat(process.waitFor()).isZero();
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(KeyStore.getInstance(file.toFile(), password.toCharArray()), password.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), null, null);
        return context;
    }
}
