package io.livemirror.cluster.source.entry;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import io.livemirror.core.Checksums;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.log.raft.DigestFormat;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.wal.Fields;
import io.livemirror.protocol.ingest.LoadedSequences;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes entry headers and snapshots. Each starts with a format version; the write-ahead log adds the checksums. */
public final class SourceEntryCodec {
    public static final DigestFormat DIGEST_FORMAT = new SourceDigestFormat();

    private static final byte VERSION = 2;

    /** The version of an Open entry that starts digests, and of a snapshot that ends with one. */
    private static final byte DIGEST_VERSION = 3;

    /** Likewise, of a {@link SourceEntry.Tables} that {@linkplain SourceEntry.Tables#hasValueKeys needs it}. */
    private static final byte VALUE_KEYS_VERSION = 3;

    /** The version of a file load's Open entry, and of each snapshot with a load. */
    private static final byte FILE_LOAD_VERSION = 4;

    private static final byte CHANGES = 1;
    private static final byte ABANDON = 2;
    private static final byte TABLES = 3;
    private static final byte FINISH = 4;
    private static final byte ASSIGN_UPLOADER = 5;
    private static final byte ANNOUNCEMENT = 6;
    private static final byte CHECKPOINT = 7;
    private static final byte PART = 8;
    private static final byte OPEN = 9;
    private static final byte CLOSE = 10;
    private static final byte SKIP = 11;
    private static final byte BARRIER = 12;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private SourceEntryCodec() {}

    public static byte[] encode(SourceEntry entry) {
        ByteBuffer encoded = switch (entry) {
            case SourceEntry.Changes changes -> {
                ByteBuffer target = allocate(
                        CHANGES,
                        2 * Integer.BYTES
                                + 1
                                + Long.BYTES
                                + Fragments.MAX_ENCODED_BYTES
                                + SourceProgress.ENCODED_BYTES);
                target.putInt(changes.startIndex()).putInt(changes.endIndex());
                changes.fragments().encode(target);
                Fields.putBoolean(target, changes.endsBatch());
                changes.progress().encode(target.putLong(changes.timestampFloor()));
                yield target;
            }
            case SourceEntry.Tables tables -> {
                int intCount = 2
                        + 2 * tables.tableVersions().size()
                        + tables.droppedTableIds().size();
                ByteBuffer target = allocate(TABLES, Long.BYTES + intCount * Integer.BYTES);
                TableVersions.encode(target.putLong(tables.catalogVersion()), tables.tableVersions());
                target.putInt(tables.droppedTableIds().size());
                tables.droppedTableIds().forEach(target::putInt);
                yield target.put(0, tables.hasValueKeys() ? VALUE_KEYS_VERSION : VERSION);
            }
            case SourceEntry.Checkpoint checkpoint -> {
                byte[] name = checkpoint.name().getBytes(StandardCharsets.UTF_8);
                ByteBuffer target = allocate(CHECKPOINT, Long.BYTES + Integer.BYTES + name.length);
                Fields.putBytes(target.putLong(checkpoint.cutIndex()), name);
                yield target;
            }
            case SourceEntry.Part part -> allocate(PART, 1).put((byte) (part.first() ? 1 : 0));
            case SourceEntry.Open open ->
                Epoch.encodeOpen(open, allocate(OPEN, Epoch.OPEN_BYTES))
                        .put(0, open.isFileLoad() ? FILE_LOAD_VERSION : VERSION);
            case SourceEntry.Close _ -> allocate(CLOSE, 0);
            case SourceEntry.Skip skip -> allocate(SKIP, 1).put((byte) (skip.insideTransaction() ? 1 : 0));
            case SourceEntry.Barrier _ -> allocate(BARRIER, 0);
            case SourceEntry.Abandon _ -> allocate(ABANDON, 0);
            case SourceEntry.Finish _ -> allocate(FINISH, 0);
            case SourceEntry.AssignUploader _ -> allocate(ASSIGN_UPLOADER, 0);
            case SourceEntry.Announcement _ -> allocate(ANNOUNCEMENT, 0);
        };
        byte[] header = new byte[encoded.position()];
        encoded.flip().get(header);
        return header;
    }

    public static byte[] encodeOpen(SourceEntry.Open open, boolean startsDigests) {
        byte[] header = encode(open);
        if (startsDigests && !open.isFileLoad()) {
            header[0] = DIGEST_VERSION;
        }
        return header;
    }

    /** Returns the entry at {@code index}, or null if that is a membership entry. */
    public static @Nullable SourceEntry findEntry(GroupLog log, long index) {
        byte[] header = log.findHeader(index);
        return header == null ? null : decode(header);
    }

    public static SourceEntry decode(byte[] header) {
        ByteBuffer source = openVersioned(header);
        byte type = source.get();
        return switch (type) {
            case CHANGES ->
                new SourceEntry.Changes(
                        source.getInt(),
                        source.getInt(),
                        header[0] == 1 ? new Fragments(source.get(), 0, 0) : Fragments.decode(source),
                        header[0] > 1 && Fields.getBoolean(source),
                        source.getLong(),
                        SourceProgress.decode(source));
            case TABLES ->
                new SourceEntry.Tables(
                        source.getLong(),
                        TableVersions.decode(source),
                        Stream.generate(source::getInt).limit(source.getInt()).toList(),
                        header[0] >= VALUE_KEYS_VERSION);
            case CHECKPOINT -> new SourceEntry.Checkpoint(source.getLong(), getText(source));
            case PART -> new SourceEntry.Part(Fields.getBoolean(source));
            case OPEN -> Epoch.decodeOpen(source, header[0] == FILE_LOAD_VERSION);
            case CLOSE -> new SourceEntry.Close();
            case SKIP -> new SourceEntry.Skip(Fields.getBoolean(source));
            case BARRIER -> new SourceEntry.Barrier();
            case ABANDON -> new SourceEntry.Abandon();
            case FINISH -> new SourceEntry.Finish();
            case ASSIGN_UPLOADER -> new SourceEntry.AssignUploader();
            case ANNOUNCEMENT -> new SourceEntry.Announcement();
            default -> throw new IllegalArgumentException("unknown entryType=%d".formatted(type));
        };
    }

    public static byte[] encodeSnapshot(SourceSnapshot snapshot) {
        return encodeSnapshot(snapshot, 0);
    }

    /** Also encodes the {@code digest} of the last entry that the snapshot replaces, which is 0 if that has none. */
    public static byte[] encodeSnapshot(SourceSnapshot snapshot, long digest) {
        SourceState state = snapshot.state();
        byte[] name = Objects.requireNonNullElse(snapshot.checkpointName(), "").getBytes(StandardCharsets.UTF_8);
        int intCount = 2 + 2 * state.tableVersions().size();
        ByteBuffer target = ByteBuffer.allocate(4
                + SourceProgress.ENCODED_BYTES
                + Epoch.MAX_ENCODED_BYTES
                + state.loadedSequences().countEncodedBytes()
                + 2 * Long.BYTES
                + intCount * Integer.BYTES
                + name.length);
        boolean isFileLoad = state.epoch().open().isFileLoad();
        if (isFileLoad || !state.loadedSequences().ranges().isEmpty()) {
            Fields.putBoolean(target.put(FILE_LOAD_VERSION), isFileLoad);
            state.loadedSequences().encode(target);
        } else {
            target.put(digest == 0 ? VERSION : DIGEST_VERSION);
        }
        state.progress().encode(target);
        Fields.putBoolean(target, state.insideTransaction());
        Fields.putBoolean(target, state.finished());
        TableVersions.encode(target.putLong(state.catalogVersion()), state.tableVersions());
        state.epoch().encode(target);
        Fields.putBytes(target, name);
        if (target.get(0) >= DIGEST_VERSION) {
            target.putLong(digest);
        }
        return Arrays.copyOf(target.array(), target.position());
    }

    public static SourceSnapshot decodeSnapshot(byte[] data) {
        if (data.length == 0) {
            return new SourceSnapshot(SourceState.INITIAL, null);
        }
        ByteBuffer source = openVersioned(data);
        boolean hasLoad = data[0] >= FILE_LOAD_VERSION;
        boolean isFileLoad = hasLoad && Fields.getBoolean(source);
        LoadedSequences loadedSequences = hasLoad ? LoadedSequences.decode(source) : LoadedSequences.NONE;
        SourceState state = new SourceState(
                SourceProgress.decode(source),
                Fields.getBoolean(source),
                Fields.getBoolean(source),
                source.getLong(),
                TableVersions.decode(source),
                data[0] == 1 ? Epoch.NONE : Epoch.decode(source, isFileLoad),
                loadedSequences);
        String name = getText(source);
        return new SourceSnapshot(state, name.isEmpty() ? null : name);
    }

    /** The body of a {@link SourceEntry.Tables}, which has {@code schemaCount} definitions. */
    public record EncodedSchemas(byte[] body, int schemaCount) {}

    /** Encodes the first of {@code schemas}, until they exceed {@code maxBytes}. */
    public static EncodedSchemas encodeSchemas(List<TableSchema> schemas, int maxBytes) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        int schemaCount = 0;
        try (SequenceWriter writer = MAPPER.writer().writeValuesAsArray(output)) {
            while (schemaCount < schemas.size() && output.size() <= maxBytes) {
                writer.write(schemas.get(schemaCount++)).flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new EncodedSchemas(output.toByteArray(), schemaCount);
    }

    public static List<TableSchema> decodeSchemas(byte[] body) {
        try {
            return List.of(MAPPER.readValue(body, TableSchema[].class));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ByteBuffer allocate(byte type, int fieldBytes) {
        return ByteBuffer.allocate(2 + fieldBytes).put(VERSION).put(type);
    }

    private static ByteBuffer openVersioned(byte[] encoded) {
        ByteBuffer source = ByteBuffer.wrap(encoded);
        byte version = source.get();
        if (version < 1 || version > FILE_LOAD_VERSION) {
            throw LivemirrorException.createUnsupported("a log entry with formatVersion=" + version);
        }
        return source;
    }

    private static String getText(ByteBuffer source) {
        return new String(Fields.getBytes(source), StandardCharsets.UTF_8);
    }

    private static final class SourceDigestFormat implements DigestFormat {
        @Override
        public boolean startsDigests(byte[] header) {
            return header[0] >= DIGEST_VERSION && header[1] == OPEN;
        }

        /** Leaves out the contact, which each member records for itself. */
        @Override
        public int computeHeaderChecksum(byte[] header) {
            if (header[1] != CHANGES) {
                return Checksums.computeChecksum(header);
            }
            byte[] common = header.clone();
            int offset = header.length - SourceProgress.ENCODED_BYTES;
            Arrays.fill(
                    common,
                    offset + SourceProgress.CONTACT_START_OFFSET,
                    offset + SourceProgress.CONTACT_END_OFFSET,
                    (byte) 0);
            return Checksums.computeChecksum(common);
        }

        @Override
        public long readSnapshotDigest(byte[] data) {
            return data.length > 0 && data[0] >= DIGEST_VERSION
                    ? ByteBuffer.wrap(data).getLong(data.length - Long.BYTES)
                    : 0;
        }
    }
}
