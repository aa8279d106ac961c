package io.livemirror.definition.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256_PLUS;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ServerFinalMessage;
import com.ongres.scram.common.ServerFirstMessage;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server side of one SCRAM-SHA-256 exchange (RFC 5802), with optional {@code tls-server-end-point} channel binding.
 *
 * <p>The client's messages are matched here because the library's parser rejects the empty user name that libpq sends.
 */
public final class ScramExchange {
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("((n|y|p=tls-server-end-point),,)(n=[^,]*,r=([\\x21-\\x2b\\x2d-\\x7e]+)(?:,.*)?)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(c=([^,]+),r=([^,]+)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int NONCE_LENGTH = 24;

    private final ScramVerifier verifier;
    private final String clientFirstBare;
    private final String expectedChannelBinding;
    private final ServerFirstMessage serverFirst;

    /**
     * Starts an exchange with the client's first message.
     *
     * @param certificateHash the hash of the server's certificate, or null if the connection has no TLS
     */
    public ScramExchange(
            ScramVerifier verifier, byte @Nullable [] certificateHash, String mechanismName, String clientFirst) {
        if (!listMechanisms(certificateHash != null).contains(mechanismName)) {
            throw createViolation("SASL mechanism \"" + mechanismName + "\" was not offered");
        }
        Matcher matcher = match(CLIENT_FIRST, clientFirst);
        boolean usesBinding = matcher.group(2).startsWith("p");
        // "y" states that the server offered no binding. If it did, the offer was removed in transit.
        boolean isDowngraded = matcher.group(2).equals("y") && certificateHash != null;
        if (isDowngraded || usesBinding != mechanismName.equals(SCRAM_SHA_256_PLUS.getName())) {
            throw createViolation("SCRAM channel binding negotiation error");
        }
        ByteArrayOutputStream binding = new ByteArrayOutputStream();
        binding.writeBytes(matcher.group(1).getBytes(StandardCharsets.US_ASCII));
        if (usesBinding && certificateHash != null) {
            binding.writeBytes(certificateHash);
        }
        this.verifier = verifier;
        this.clientFirstBare = matcher.group(3);
        this.expectedChannelBinding = Base64.getEncoder().encodeToString(binding.toByteArray());
        this.serverFirst = new ServerFirstMessage(
                matcher.group(4),
                ScramFunctions.nonce(NONCE_LENGTH, RANDOM),
                Base64.getEncoder().encodeToString(verifier.salt()),
                verifier.iterationCount());
    }

    public static List<String> listMechanisms(boolean supportsChannelBinding) {
        return supportsChannelBinding
                ? List.of(SCRAM_SHA_256_PLUS.getName(), SCRAM_SHA_256.getName())
                : List.of(SCRAM_SHA_256.getName());
    }

    public boolean usesVerifier(ScramVerifier other) {
        return MessageDigest.isEqual(verifier.storedKey(), other.storedKey());
    }

    public String getServerFirstMessage() {
        return serverFirst.toString();
    }

    /** Returns the server's final message, or null if the client's proof is wrong. */
    public @Nullable String verifyProof(String clientFinal) {
        Matcher matcher = match(CLIENT_FINAL, clientFinal);
        if (!matcher.group(2).equals(expectedChannelBinding)
                || !matcher.group(3).equals(serverFirst.getNonce())) {
            throw createViolation("SCRAM channel binding or nonce does not match");
        }
        String authMessage = clientFirstBare + "," + serverFirst + "," + matcher.group(1);
        byte[] proof = Base64.getDecoder().decode(matcher.group(4));
        if (!ScramFunctions.verifyClientProof(SCRAM_SHA_256, proof, verifier.storedKey(), authMessage)) {
            return null;
        }
        return new ServerFinalMessage(ScramFunctions.serverSignature(SCRAM_SHA_256, verifier.serverKey(), authMessage))
                .toString();
    }

    private static Matcher match(Pattern pattern, String message) {
        Matcher matcher = pattern.matcher(message);
        if (!matcher.matches()) {
            throw createViolation("malformed SCRAM message");
        }
        return matcher;
    }

    private static LivemirrorException createViolation(String message) {
        return new LivemirrorException(SqlState.PROTOCOL_VIOLATION, message);
    }
}
