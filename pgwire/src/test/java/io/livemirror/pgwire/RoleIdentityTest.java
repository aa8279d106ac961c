package io.livemirror.pgwire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.definition.security.ScramVerifier;
import io.livemirror.objectstore.DirectoryObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A role that is created again under the same name is another role, and a replaced password admits nobody. */
class RoleIdentityTest extends ServerTestBase {
    private static final String RECREATE_ROLE = "DROP ROLE analyst; CREATE USER analyst";

    @Test
    void recreatedRoleCannotSeeOrSignalTheDroppedRolesSession() throws Exception {
        client.queryRows("CREATE USER analyst");
        try (WireClient dropped = server.connect("analyst")) {
            startLongQuery(dropped);
            int processId = dropped.getProcessId();
            String textQuery =
                    "SELECT query FROM pg_stat_activity WHERE pid = %d UNION SELECT query FROM system.queries WHERE process_id = %d"
                            .formatted(processId, processId);
            try (WireClient sameRole = server.connect("analyst")) {
                assertThat(sameRole.queryRows(textQuery)).containsExactly("SELECT pg_sleep(3600)");
            }
            client.queryRows(RECREATE_ROLE);

            try (WireClient recreated = server.connect("analyst")) {
                assertThat(recreated.queryRows(textQuery)).containsExactly("<insufficient privilege>");
                assertThat(recreated.queryError("SELECT pg_terminate_backend(" + processId + ")"))
                        .startsWith("42501");
            }
        }
    }

    @Test
    void droppedRolesScriptCannotSetThePasswordOfTheRecreatedRole() throws Exception {
        client.queryRows("CREATE USER analyst");
        try (WireClient dropped = server.connect("analyst")) {
            // 64 MB of results exceed the sockets' buffers, so the script blocks before its commit.
            dropped.sendMessage(
                    'Q',
                    "ALTER ROLE analyst PASSWORD 'chosen'; SET test.padding = '%s';%s"
                            .formatted("x".repeat(8000), "SHOW test.padding;".repeat(8000)));
            assertThat(dropped.readReply()).isEqualTo("C ALTER ROLE");
            client.queryRows(RECREATE_ROLE + " SUPERUSER");

            assertThat(dropped.readReplies())
                    .filteredOn(reply -> reply.startsWith("E"))
                    .singleElement()
                    .asString()
                    .startsWith("E 42501");
        }
        assertThat(server.getCatalogService().getCatalog().findRole("analyst").scramVerifier())
                .isNull();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                RECREATE_ROLE + " SUPERUSER PASSWORD 'new'|E 28P01",
                "ALTER ROLE analyst PASSWORD 'new'|E 28P01",
                "ALTER ROLE analyst SET statement_timeout = 1000|Z I"
            })
    void loginUsesThePasswordAtTheEndOfItsExchange(String script, String expectedReply) throws Exception {
        client.queryRows("CREATE USER analyst PASSWORD 'old'");
        try (WireClient login = new WireClient(server.getPort())) {
            byte[] proof = startLogin(login, "old");
            client.queryRows(script);
            login.sendMessage('p', proof);

            assertThat(login.readReplies().getLast()).startsWith(expectedReply);
        }
    }

    @Test
    void partitionedNodeOpensNoSessionForAReplacedPassword() throws Exception {
        client.queryRows("CREATE USER analyst PASSWORD 'old'");
        server.getCatalogService()
                .update(editor -> editor.putNode(new NodeDefinition(2, "127.0.0.1", 0, 0, 0, 0, "", false)));
        Path unreachableStore = Files.move(directory.resolve("objects"), directory.resolve("unreachable"));
        new CatalogService(new DirectoryObjectStore(unreachableStore))
                .update(editor -> editor.putRole(editor.getCatalog()
                        .findRole("analyst")
                        .withScramVerifier(ScramVerifier.fromPassword("new").format())));
        // ALTER ROLE returns once the silent node's lease has expired.
        Thread.sleep(Duration.ofMillis(3100));

        try (WireClient login = new WireClient(server.getPort())) {
            login.sendMessage('p', startLogin(login, "old"));
            // This only gives a node that does not confirm its catalog the time to open the session.
            Thread.sleep(Duration.ofMillis(200));
            Files.move(unreachableStore, directory.resolve("objects"));

            assertThat(login.readReplies().getLast()).matches("E (28P01|55000) .*");
        }
    }

    /** Runs the SCRAM exchange of role analyst up to the client's final message, and returns that. */
    private static byte[] startLogin(WireClient login, String password) throws Exception {
        login.sendMessage('\0', WireClient.PROTOCOL_VERSION, "user", "analyst", "");
        login.readAuthenticationData();
        String clientFirst = "n=,r=nonce";
        login.sendMessage('p', "SCRAM-SHA-256", clientFirst.length() + 3, ("n,," + clientFirst).getBytes(UTF_8));
        ServerFirstMessage serverFirst = ServerFirstMessage.parseFrom(login.readAuthenticationData(), "nonce");
        String clientFinal = "c=biws,r=" + serverFirst.getNonce();
        byte[] clientKey = ScramFunctions.clientKey(
                SCRAM_SHA_256,
                ScramFunctions.saltedPassword(
                        SCRAM_SHA_256,
                        StringPreparation.POSTGRESQL_PREPARATION,
                        password.toCharArray(),
                        Base64.getDecoder().decode(serverFirst.getSalt()),
                        serverFirst.getIterationCount()));
        byte[] signature = ScramFunctions.clientSignature(
                SCRAM_SHA_256,
                ScramFunctions.storedKey(SCRAM_SHA_256, clientKey),
                clientFirst + "," + serverFirst + "," + clientFinal);
        return (clientFinal + ",p="
                        + Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature)))
                .getBytes(UTF_8);
    }
}
