package io.livemirror.server.backup;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.file.ObjectEnvelope;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The object {@code backups/NAME}. Format version 1 is a bare {@link BackupManifest}, and only version 3 has {@link BackupManifest#snapshotKeys}.
 *
 * @param objects by their keys in the cluster; empty in format version 1
 */
record StoredBackup(int formatVersion, BackupManifest manifest, Map<String, StoredObject> objects) {
    static final int FORMAT_VERSION = 3;

    /** Also the version of a backup without named snapshots. */
    private static final int EMBEDDED_SNAPSHOTS_VERSION = 2;

    /** The field that every version may have. Decoding it skips the rest. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Header(@Nullable Integer formatVersion) {}

    /**
     * A backup's copy of an object.
     *
     * @param fingerprint covers the object's size and its end, whose checksums cover the rest
     */
    record StoredObject(String storedKey, String fingerprint) {
        static final int TAIL_BYTES = 4096;

        static long computeTailOffset(long byteCount) {
            return Math.max(0, byteCount - TAIL_BYTES);
        }

        static String computeFingerprint(MemorySegment content) {
            long offset = computeTailOffset(content.byteSize());
            return computeFingerprint(offset, content.asSlice(offset).toArray(ValueLayout.JAVA_BYTE));
        }

        /** A CRC would not do: that of a small object, which ends with its own CRC, depends only on the size. */
        static String computeFingerprint(long tailOffset, byte[] tail) {
            try {
                byte[] digest = MessageDigest.getInstance("SHA-256").digest(tail);
                return (tailOffset + tail.length) + ":" + HexFormat.of().formatHex(digest, 0, Long.BYTES);
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    static StoredBackup decodeBackup(byte[] content, String key) throws IOException {
        int version =
                Objects.requireNonNullElse(ObjectEnvelope.decodeJson(content, Header.class, key).formatVersion, 1);
        return switch (version) {
            case 1 -> new StoredBackup(1, ObjectEnvelope.decodeJson(content, BackupManifest.class, key), Map.of());
            case EMBEDDED_SNAPSHOTS_VERSION, FORMAT_VERSION ->
                ObjectEnvelope.decodeJson(content, StoredBackup.class, key);
            default -> throw LivemirrorException.createUnsupported("format version %d of %s".formatted(version, key));
        };
    }

    /** Uses the lowest format version that has the backup. */
    byte[] encodeBackup() throws IOException {
        return ObjectEnvelope.encodeJson(
                manifest.snapshotKeys().isEmpty()
                        ? new StoredBackup(EMBEDDED_SNAPSHOTS_VERSION, manifest, objects)
                        : this);
    }

    /** Returns the start of the stored keys of all objects of the manifest's incarnation. */
    static String formatPrefix(BackupManifest manifest) {
        return formatPrefix(manifest.incarnationId());
    }

    static String formatPrefix(String incarnationId) {
        return "objects/" + incarnationId;
    }

    String getStoredKey(String key) {
        StoredObject object = objects.get(key);
        return object == null ? formatPrefix(manifest) + "/" + key : object.storedKey();
    }

    List<String> listStoredKeys() {
        return manifest.listKeys().stream().map(this::getStoredKey).toList();
    }

    /** Throws unless {@code content} is the object that this backup copied as {@code key}. */
    void checkObject(String key, MemorySegment content) {
        StoredObject object = objects.get(key);
        if (object != null && !object.fingerprint().equals(StoredObject.computeFingerprint(content))) {
            throw new LivemirrorException(
                    SqlState.DATA_CORRUPTED,
                    "object %s was replaced by another of that name after the backup; restore another with --backup"
                            .formatted(object.storedKey()));
        }
    }
}
