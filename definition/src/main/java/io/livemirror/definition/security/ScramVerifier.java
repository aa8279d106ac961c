package io.livemirror.definition.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** A stored SCRAM-SHA-256 password, in PostgreSQL's format {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}. */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    public static final String PREFIX = "SCRAM-SHA-256$";

    private static final int ITERATION_COUNT = 4096;
    private static final int SALT_BYTES = 16;
    private static final String BASE64 =
            "((?:[A-Za-z0-9+/]{4})*(?:[A-Za-z0-9+/]{4}|[A-Za-z0-9+/]{3}=|[A-Za-z0-9+/]{2}==))";
    private static final String KEY = "([A-Za-z0-9+/]{43}=)";
    private static final Pattern FORMAT =
            Pattern.compile(Pattern.quote(PREFIX) + "([1-9]\\d{0,5}):" + BASE64 + "\\$" + KEY + ":" + KEY);
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final byte[] PROCESS_SECRET = ScramFunctions.salt(32, RANDOM);

    public static ScramVerifier fromPassword(String password) {
        return derive(password, ScramFunctions.salt(SALT_BYTES, RANDOM), ITERATION_COUNT);
    }

    /**
     * Returns the role's verifier. If the role is missing or has no password, no password matches the result and its
     * salt is the same on every node, so a client cannot test which roles exist.
     */
    public static ScramVerifier forRole(Catalog catalog, String roleName) {
        RoleDefinition role = catalog.findRole(roleName);
        if (role != null && role.scramVerifier() != null) {
            return parse(role.scramVerifier());
        }
        byte[] digest = ScramFunctions.hmac(
                SCRAM_SHA_256,
                catalog.clusterId().getBytes(StandardCharsets.UTF_8),
                roleName.getBytes(StandardCharsets.UTF_8));
        return new ScramVerifier(ITERATION_COUNT, Arrays.copyOf(digest, SALT_BYTES), PROCESS_SECRET, PROCESS_SECRET);
    }

    public static ScramVerifier parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (text.length() > 1024 || !matcher.matches()) {
            throw new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "invalid SCRAM-SHA-256 verifier");
        }
        Base64.Decoder decoder = Base64.getDecoder();
        return new ScramVerifier(
                Integer.parseInt(matcher.group(1)),
                decoder.decode(matcher.group(2)),
                decoder.decode(matcher.group(3)),
                decoder.decode(matcher.group(4)));
    }

    public String format() {
        Base64.Encoder encoder = Base64.getEncoder();
        return PREFIX + iterationCount + ":" + encoder.encodeToString(salt) + "$" + encoder.encodeToString(storedKey)
                + ":" + encoder.encodeToString(serverKey);
    }

    /** Checks a password that was received in clear text over TLS, in time that does not depend on the match. */
    public boolean matchesPassword(String password) {
        return !password.isEmpty()
                && MessageDigest.isEqual(storedKey, derive(password, salt, iterationCount).storedKey);
    }

    private static byte[] saltPassword(char[] password, byte[] salt, int iterationCount) {
        try {
            return ScramFunctions.saltedPassword(
                    SCRAM_SHA_256, StringPreparation.POSTGRESQL_PREPARATION, password, salt, iterationCount);
        } catch (IllegalArgumentException _) {
            // The library refuses a password that SASLprep makes empty, which PostgreSQL uses as it is.
            try {
                return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                        .generateSecret(new PBEKeySpec(password, salt, iterationCount, 256))
                        .getEncoded();
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private static ScramVerifier derive(String password, byte[] salt, int iterationCount) {
        byte[] saltedPassword = saltPassword(password.toCharArray(), salt, iterationCount);
        byte[] clientKey = ScramFunctions.clientKey(SCRAM_SHA_256, saltedPassword);
        return new ScramVerifier(
                iterationCount,
                salt,
                ScramFunctions.storedKey(SCRAM_SHA_256, clientKey),
                ScramFunctions.serverKey(SCRAM_SHA_256, saltedPassword));
    }
}
