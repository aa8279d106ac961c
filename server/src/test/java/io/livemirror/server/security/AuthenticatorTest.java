package io.livemirror.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ongres.scram.client.ScramClient;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.definition.security.ScramExchange;
import io.livemirror.definition.security.ScramVerifier;
import io.livemirror.objectstore.MemoryObjectStore;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The logins of ingest clients without TLS. */
class AuthenticatorTest {
    private static final String USER = Catalog.DEFAULT_NAME;

    @Test
    void proofOfAPasswordThatWasReplacedDuringTheExchangeIsRefused() throws Exception {
        CatalogService catalogs = new CatalogService(new MemoryObjectStore());
        Authenticator authenticator = new Authenticator(catalogs, false);
        setPassword(catalogs, "old");
        ScramClient client = ScramClient.builder()
                .advertisedMechanisms(List.of("SCRAM-SHA-256"))
                .username("*")
                .password("old".toCharArray())
                .build();
        ScramExchange exchange =
                authenticator.startExchange(USER, client.clientFirstMessage().toString());
        client.serverFirstMessage(exchange.getServerFirstMessage());
        String proof = client.clientFinalMessage().toString();
        assertThat(authenticator
                        .authenticateProof(USER, exchange, proof, "test")
                        .name())
                .isEqualTo(USER);

        setPassword(catalogs, "new");

        assertThatThrownBy(() -> authenticator.authenticateProof(USER, exchange, proof, "test"))
                .hasMessageContaining("password authentication failed");
    }

    private static void setPassword(CatalogService catalogs, String password) {
        catalogs.update(editor -> editor.putRole(editor.getCatalog()
                .findRole(USER)
                .withScramVerifier(ScramVerifier.fromPassword(password).format())));
    }
}
