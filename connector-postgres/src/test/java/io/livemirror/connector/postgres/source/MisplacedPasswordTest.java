package io.livemirror.connector.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.connector.runtime.session.SourceUrl;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors quote a URL's database, user and files, so none of them may absorb a password. */
class MisplacedPasswordTest {
    @ParameterizedTest
    @ValueSource(strings = {"shop&password=secret", "shop;PASSWORD=secret", "shop?user=ana?password=secret"})
    void wrongSeparatorIsRefused(String suffix) {
        assertThatThrownBy(() -> new SourceServer("postgresql://localhost/" + suffix))
                .hasMessageContaining("contains a password parameter")
                .hasMessageNotContaining("secret");
        assertThatThrownBy(() -> parseUrl(suffix))
                .hasMessageContaining("contains a password parameter")
                .hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ana&password=secret", "ana;Password=secret:1", "ana%3Asecret", "ana&password%3Dsecret"})
    void passwordInTheUserNameIsRefused(String user) {
        assertThatThrownBy(() -> new SourceServer("postgresql://" + user + "@localhost/shop"))
                .hasMessageContaining("user:password")
                .hasMessageNotContaining("secret");
        assertThatThrownBy(() ->
                        SourceUrl.parse("mysql://" + user + "@localhost/shop", "mysql", 3306, "database", List.of()))
                .hasMessageContaining("user:password")
                .hasMessageNotContaining("secret");
    }

    @Test
    void userNameCanHaveAColonIfThePasswordIsGiven() {
        assertThatNoException().isThrownBy(() -> new SourceServer("postgresql://a%3Ab:secret@localhost/shop"));
        assertThatNoException().isThrownBy(() -> new SourceServer("postgresql://a%3Ab@localhost/shop?password=secret"));
        assertThatNoException().isThrownBy(() -> new SourceServer("postgresql://a%3Ab:@localhost/shop"));
    }

    @Test
    void passwordsAndEncodedNamesAreAccepted() {
        String suffix = "password%3D?password=password=1";
        assertThatNoException().isThrownBy(() -> new SourceServer("postgresql://localhost/" + suffix));
        assertThat(parseUrl(suffix).parameters()).containsEntry("password", "password=1");
    }

    private static SourceUrl parseUrl(String suffix) {
        return SourceUrl.parse("mysql://localhost/" + suffix, "mysql", 3306, "database", List.of("user", "password"));
    }
}
