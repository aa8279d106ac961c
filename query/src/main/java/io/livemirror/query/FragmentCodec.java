package io.livemirror.query;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.execution.executor.Fragment;
import io.livemirror.execution.executor.QueryRuntime;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeySet;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.CteScan;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNodes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a fragment is sent: a version byte, then length-prefixed parts. They are a {@link Header} in Smile,
 * the batches of each broadcast followed by an empty part, one batch per runtime filter, and the stage, which ends with a zero byte that
 * release 0.6.0 needs. The header has nothing that changes from run to run, so that it can be cached.
 *
 * <p>Version 2 is for a plan that runs with other literals than before. Its header has a {@link PlanTemplate},
 * follows its own digest, and precedes the template's arguments.
 */
final class FragmentCodec {
    static final String REQUEST_PURPOSE = "sending the broadcast inputs of a join";

    private static final byte FORMAT_VERSION = 1;
    private static final byte TEMPLATE_VERSION = 2;

    private static final int MAX_NESTING_DEPTH = 100_000;

    private static final ObjectMapper MAPPER = SmileMapper.builder(SmileFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .build())
                    .streamWriteConstraints(StreamWriteConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .build())
                    .build())
            .visibility(PropertyAccessor.ALL, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .visibility(PropertyAccessor.CREATOR, Visibility.ANY)
            .registerSubtypes(PlanNode.class.getPermittedSubclasses())
            .build();

    // Dashboards repeat their plans, and writing or parsing one costs as much as scanning a small table.
    private final HeaderCache<Integer, EncodedHeader> encodedHeaders = new HeaderCache<>();
    private final HeaderCache<Integer, EncodedHeader> encodedTemplates = new HeaderCache<>();
    private final HeaderCache<UUID, Header> cachedHeaders = new HeaderCache<>();

    /** A fragment without its rows, and the settings of its query. */
    record Header(
            PlanNode plan,
            List<Integer> broadcastCteIds,
            List<Integer> filterColumns,
            long maxGroupCount,
            boolean isCollected,
            boolean hasStage,
            String timeZone,
            long memoryLimitBytes,
            boolean isAggregateCacheEnabled,
            boolean isAnalyzed) {
        Header withPlan(PlanNode newPlan) {
            return new Header(
                    newPlan,
                    broadcastCteIds,
                    filterColumns,
                    maxGroupCount,
                    isCollected,
                    hasStage,
                    timeZone,
                    memoryLimitBytes,
                    isAggregateCacheEnabled,
                    isAnalyzed);
        }
    }

    private record EncodedHeader(Header header, byte[] content, UUID digest, Set<Integer> cachingNodeIds) {}

    FragmentRequest encodeRequest(Gather gather, Fragment fragment, QueryRuntime runtime, MemoryReservation memory) {
        List<Integer> broadcasts = new ArrayList<>();
        List<byte[]> parts = new ArrayList<>();
        long broadcastBytes = fragment.broadcasts().values().stream()
                .mapToLong(RowBuffer::getByteCount)
                .sum();

        memory.resize(Math.max(0, 2 * broadcastBytes - RowBuffer.UNRESERVED_BYTES), REQUEST_PURPOSE);
        fragment.broadcasts().forEach((cteId, rows) -> {
            broadcasts.add(cteId);
            for (int batchIndex = 0; batchIndex < rows.getBatchCount(); batchIndex++) {
                parts.add(BatchCodec.compressBatch(rows.readBatch(batchIndex)));
            }
            parts.add(new byte[0]);
        });
        fragment.filters()
                .forEach(filter -> parts.add(BatchCodec.encodeBatch(((KeySet) filter.values()).toBatch(), 0)));
        Fragment.Stage stage = fragment.stage();
        if (stage != null) {
            ByteBuffer part = ByteBuffer.allocate(
                    Long.BYTES + Integer.BYTES * stage.nodeIds().size() + (stage.checksShardKeys() ? 2 : 1));
            part.putLong(stage.id());
            stage.nodeIds().forEach(part::putInt);
            parts.add(part.array());
        }
        Header fields = new Header(
                fragment.plan(),
                broadcasts,
                fragment.filters().stream().map(ColumnFilter::column).toList(),
                fragment.maxGroupCount(),
                fragment.isCollected(),
                stage != null,
                runtime.evaluationContext().getTimeZone().getId(),
                runtime.memory().getLimitBytes(),
                runtime.isAggregateCacheEnabled(),
                runtime.counters() != null);
        EncodedHeader previous = encodedHeaders.findValue(System.identityHashCode(gather));
        PlanTemplate template =
                previous != null && !previous.header.equals(fields) ? PlanTemplate.create(fields.plan) : null;
        EncodedHeader header = template == null
                ? encodeHeader(encodedHeaders, gather, fields)
                : encodeHeader(encodedTemplates, gather, fields.withPlan(template.plan()));
        if (template != null) {
            parts.addFirst(template.encodeArguments());
        }
        boolean isCacheable = parts.isEmpty() && header.content.length <= HeaderCache.MAX_HEADER_BYTES;
        parts.addFirst(header.content);
        if (template != null) {
            parts.addFirst(ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(header.digest.getMostSignificantBits())
                    .putLong(header.digest.getLeastSignificantBits())
                    .array());
        }
        ByteBuffer request = ByteBuffer.allocate(1
                        + parts.stream()
                                .mapToInt(part -> Integer.BYTES + part.length)
                                .sum())
                .put(template == null ? FORMAT_VERSION : TEMPLATE_VERSION);
        parts.forEach(part -> request.putInt(part.length).put(part));
        return new FragmentRequest(request.flip(), isCacheable ? header.digest : null, header.cachingNodeIds);
    }

    /** Returns whether a fragment of {@code gather} was encoded recently, possibly with other parameters. */
    boolean hasEncoded(Gather gather) {
        return encodedHeaders.findValue(System.identityHashCode(gather)) != null;
    }

    /** Reads the start of a request. {@link #decodeFragment} reads the rest. */
    Header decodeHeader(ByteBuffer request) {
        byte version = request.get();
        if (version == TEMPLATE_VERSION) {
            ByteBuffer digest = readPart(request);
            ByteBuffer content = readPart(request);
            Header template = Objects.requireNonNullElseGet(
                    findHeader(new UUID(digest.getLong(), digest.getLong())), () -> decodeHeaderContent(content));
            return template.withPlan(PlanTemplate.restorePlan(template.plan, readPart(request)));
        }
        if (version != FORMAT_VERSION) {
            throw LivemirrorException.createUnsupported("fragment format version " + version);
        }
        return decodeHeaderContent(readPart(request));
    }

    private Header decodeHeaderContent(ByteBuffer part) {
        byte[] content = new byte[part.remaining()];
        part.get(content);
        UUID digest = computeDigest(content);
        Header header = cachedHeaders.findValue(digest);
        if (header == null) {
            // The plan, and each operator's compiled form of it.
            ThreadBudget.holdBytes(3L * content.length);
            header = decodeValue(content, new TypeReference<Header>() {});
            cachedHeaders.putValue(digest, header, content.length);
        }
        return header;
    }

    /** Returns the header, which is the whole request, with a {@linkplain FragmentRequest#cacheKey key}. */
    @Nullable
    Header findHeader(UUID cacheKey) {
        return cachedHeaders.findValue(cacheKey);
    }

    /** A collision would run the wrong plan, so this is the first half of a cryptographic hash. */
    private static UUID computeDigest(byte[] content) {
        ByteBuffer hash = ByteBuffer.wrap(createDigest().digest(content));
        return new UUID(hash.getLong(), hash.getLong());
    }

    static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A cached plan keeps its identity, so that finds the header of its last run without hashing the plan. */
    private static EncodedHeader encodeHeader(HeaderCache<Integer, EncodedHeader> cache, Gather gather, Header header) {
        EncodedHeader previous = cache.findValue(System.identityHashCode(gather));
        if (previous != null && previous.header.equals(header)) {
            return previous;
        }
        byte[] content = encodeValue(header);
        EncodedHeader encoded =
                new EncodedHeader(header, content, computeDigest(content), ConcurrentHashMap.newKeySet());
        cache.putValue(System.identityHashCode(gather), encoded, content.length);
        return encoded;
    }

    static Fragment decodeFragment(Header header, ByteBuffer request, OperatorContext context) {
        Map<Integer, List<DataType>> cteTypes = new HashMap<>();
        PlanNodes.visitNodes(header.plan(), node -> {
            if (node instanceof CteScan scan) {
                cteTypes.put(scan.cteId(), scan.types());
            }
        });
        Map<Integer, RowBuffer> broadcasts = new HashMap<>();
        for (int cteId : header.broadcastCteIds()) {
            RowBuffer rows = new RowBuffer(Objects.requireNonNull(cteTypes.get(cteId)), context);
            for (ByteBuffer part = readPart(request); part.hasRemaining(); part = readPart(request)) {
                Batch batch = BatchCodec.decodeBatch(part);
                rows.addBatch(batch, BatchCodec.measureBatch(batch));
            }
            broadcasts.put(cteId, rows);
        }
        List<ColumnFilter> filters = new ArrayList<>();
        for (int column : header.filterColumns()) {
            filters.add(new ColumnFilter(column, KeySet.fromBatch(BatchCodec.decodeBatch(readPart(request)))));
        }
        return new Fragment(
                header.plan(),
                broadcasts,
                filters,
                header.maxGroupCount(),
                header.isCollected(),
                header.hasStage() ? readStage(readPart(request)) : null);
    }

    private static Fragment.Stage readStage(ByteBuffer part) {
        long stageId = part.getLong();
        return new Fragment.Stage(
                stageId,
                Stream.generate(part::getInt)
                        .limit(part.remaining() / Integer.BYTES)
                        .toList(),
                part.remaining() > 1);
    }

    /** Returns the length-prefixed part at the position of {@code buffer}, and moves past it. */
    static ByteBuffer readPart(ByteBuffer buffer) {
        int length = buffer.getInt();
        ByteBuffer part = buffer.slice(buffer.position(), length);
        buffer.position(buffer.position() + length);
        return part;
    }

    static List<ByteBuffer> readParts(ByteBuffer buffer) {
        List<ByteBuffer> parts = new ArrayList<>();
        while (buffer.hasRemaining()) {
            parts.add(readPart(buffer));
        }
        return parts;
    }

    static byte[] encodeValue(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<Map<String, Long>> decodeCounters(ByteBuffer part) {
        byte[] content = new byte[part.remaining()];
        part.get(content);
        return decodeValue(content, new TypeReference<List<Map<String, Long>>>() {});
    }

    static <T> T decodeValue(byte[] content, TypeReference<T> type) {
        try {
            return MAPPER.readValue(content, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
