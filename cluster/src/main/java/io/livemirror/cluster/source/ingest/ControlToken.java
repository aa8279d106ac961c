package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.entry.Epoch;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.log.wal.Fields;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** A control entry on its way through the sender, with a code that keeps the sender from forging, moving or repeating it. */
record ControlToken(SourceEntry entry, byte[] body) {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int CODE_BYTES = 32;

    byte[] encode(SourceEntry.Open open, long controlNumber) {
        byte[] header = SourceEntryCodec.encode(entry);
        byte[] encoded = new byte[2 * Integer.BYTES + header.length + body.length + CODE_BYTES];
        ByteBuffer target = ByteBuffer.wrap(encoded);
        Fields.putBytes(target, header);
        Fields.putBytes(target, body);
        target.put(computeCode(encoded, open, controlNumber));
        return encoded;
    }

    /** Returns null unless the leader wrote {@code encoded} as the next control entry of {@code epoch}. */
    static @Nullable ControlToken decode(byte[] encoded, Epoch epoch) {
        if (encoded.length < CODE_BYTES
                || !MessageDigest.isEqual(
                        computeCode(encoded, epoch.open(), epoch.controlCount() + 1),
                        Arrays.copyOfRange(encoded, encoded.length - CODE_BYTES, encoded.length))) {
            return null;
        }
        ByteBuffer source = ByteBuffer.wrap(encoded);
        return new ControlToken(SourceEntryCodec.decode(Fields.getBytes(source)), Fields.getBytes(source));
    }

    private static byte[] computeCode(byte[] encoded, SourceEntry.Open open, long controlNumber) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(
                    ByteBuffer.allocate(2 * Long.BYTES)
                            .putLong(open.secret())
                            .putLong(controlNumber)
                            .array(),
                    ALGORITHM));
            mac.update(encoded, 0, encoded.length - CODE_BYTES);
            return mac.doFinal();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
