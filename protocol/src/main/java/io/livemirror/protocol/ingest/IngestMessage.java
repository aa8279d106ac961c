package io.livemirror.protocol.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** A message on the ingest port. A connection starts with one {@link Request}. */
public sealed interface IngestMessage {
    int PROTOCOL_VERSION = 2;

    /** Asks for a {@link Directory} and a {@link Description}, or starts a session that carries any number of sources.
     *
     * @param acceptsPages whether the client joins a description from several messages, and needs no tables with a source
     * @param acceptsChecksums whether the client reads messages with checksums; see {@link IngestCodec}
     * @param acceptsComputedDefaults whether the client reads a column's {@code hasComputedDefault}
     */
    record Request(
            int protocolVersion,
            String user,
            @Nullable String password,
            @Nullable String sourceName,
            boolean startsSession,
            boolean acceptsPages,
            boolean acceptsChecksums,
            boolean acceptsComputedDefaults)
            implements IngestMessage {
        public Request withPassword(String newPassword) {
            return new Request(
                    protocolVersion,
                    user,
                    newPassword,
                    sourceName,
                    startsSession,
                    acceptsPages,
                    acceptsChecksums,
                    acceptsComputedDefaults);
        }

        @Override
        public String toString() {
            return "Request[user=%s, sourceName=%s]".formatted(user, sourceName);
        }
    }

    /**
     * The cluster's tables, and the ingest addresses of its nodes.
     *
     * @param formerColumnIds by table id, the column that had each name before a rename or a drop
     * @param hasMorePages whether the next message continues this one
     */
    record Description(
            List<TableSchema> tables,
            List<String> servers,
            Map<Integer, Map<String, Integer>> formerColumnIds,
            boolean hasMorePages)
            implements IngestMessage {
        public Description(
                List<TableSchema> tables, List<String> servers, Map<Integer, Map<String, Integer>> formerColumnIds) {
            this(tables, servers, formerColumnIds, false);
        }

        public static Description joinPages(List<Description> pages) {
            if (pages.size() == 1) {
                return pages.getFirst();
            }
            Map<Integer, Map<String, Integer>> formerColumnIds = new HashMap<>();
            pages.forEach(page -> formerColumnIds.putAll(page.formerColumnIds));
            return new Description(
                    pages.stream().flatMap(page -> page.tables.stream()).toList(),
                    pages.getLast().servers,
                    formerColumnIds);
        }
    }

    /**
     * The ingest addresses by node id. A session gets one once it is authenticated, and whenever they change.
     *
     * @param nodeId the node that answers
     * @param sourceId the requested source, into which {@code catalogVersion} lets the user ingest, or 0
     * @param incarnationId differs between clusters, also between a copy and its original. Release 0.3.0 sends none.
     * @param featureLevel the cluster's feature level, or 0 from release 0.3.0
     * @param tablesVersion a catalog version that has the current tables and sources, or 0 below feature level 3
     * @param versionIds the random ids of the latest catalog versions, newest first, or null below feature level 3
     * @param branchIds by version, the ids of the versions at which histories can diverge, or null below feature level 3
     */
    record Directory(
            int nodeId,
            Map<Integer, String> addresses,
            int sourceId,
            long catalogVersion,
            @Nullable String incarnationId,
            int featureLevel,
            long tablesVersion,
            @Nullable List<String> versionIds,
            @Nullable NavigableMap<Long, String> branchIds)
            implements IngestMessage {
        public Directory(
                int nodeId,
                Map<Integer, String> addresses,
                int sourceId,
                long catalogVersion,
                @Nullable String incarnationId,
                int featureLevel) {
            this(nodeId, addresses, sourceId, catalogVersion, incarnationId, featureLevel, 0, null, null);
        }
    }

    /**
     * The messages of all sources since the previous frame.
     *
     * @param clockOffsetMicros from a sender: at most the node's monotonic clock minus the sender's
     */
    record Frame(long clockOffsetMicros, List<Envelope> envelopes) implements IngestMessage {
        /** A frame ends with the message that takes it above this size. */
        public static final int TARGET_BYTES = 128 << 10;
    }

    /**
     * Tells a client every 100 ms that the node is running, and gives the node's monotonic clock.
     *
     * @param batchIntervalMicros the time between two small batches of one source that the node can afford. Release 0.6.0 sends none.
     * @param batchPeriodMillis unless 0, asks for at most one small batch of each source in each such period of the wall clock
     */
    record KeepAlive(
            long nodeMicros,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long batchIntervalMicros,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int batchPeriodMillis)
            implements IngestMessage {}

    /**
     * The first SCRAM-SHA-256 message of each side. A client that has a password and no TLS exchanges these before its
     * {@link Request}, whose password is then the final SCRAM message.
     */
    record Challenge(String user, String scramMessage) implements IngestMessage {}

    /** Ends a connection with an error that a retry cannot fix. */
    record Failure(String sqlState, String message) implements IngestMessage {
        public static Failure fromException(LivemirrorException error) {
            return new Failure(error.getSqlState().getCode(), error.getMessage());
        }

        public LivemirrorException toException() {
            return new LivemirrorException(SqlState.fromCode(sqlState), message);
        }
    }
}
