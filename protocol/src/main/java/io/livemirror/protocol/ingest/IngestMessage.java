package io.livemirror.protocol.ingest;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message on the ingest port. A connection starts with one {@link Request}, and carries at most one source. */
public sealed interface IngestMessage {
    int PROTOCOL_VERSION = 2;

    /**
     * Asks for a {@link Description}, or opens a stream of batches if {@code opensStream}.
     *
     * @param attempt is null in a request for a description
     */
    record Request(
            int protocolVersion,
            String user,
            @Nullable String password,
            @Nullable String sourceName,
            boolean opensStream,
            @Nullable ConnectionAttempt attempt)
            implements IngestMessage {
        public Request withPassword(String newPassword) {
            return new Request(protocolVersion, user, newPassword, sourceName, opensStream, attempt);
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
     */
    record Description(
            List<TableSchema> tables, List<String> servers, Map<Integer, Map<String, Integer>> formerColumnIds)
            implements IngestMessage {}

    /**
     * The first SCRAM-SHA-256 message of each side. A client that has a password and no TLS exchanges these before its
     * {@link Request}, whose password is then the final SCRAM message.
     */
    record Challenge(String user, String scramMessage) implements IngestMessage {}

    /** An encoded change batch. */
    record Changes(byte[] encodedBatch) implements IngestMessage {}

    /**
     * What is saved. The first one opens the stream.
     *
     * @param savedBatchCount how many of this connection's batches are saved or were skipped as redelivered
     */
    record Progress(long savedSequence, long watermarkMicros, long savedBatchCount) implements IngestMessage {}

    /** Precedes the first {@link Progress}; see {@link ConnectionAttempt#generation}. */
    record Accepted(long generation) implements IngestMessage {}

    /** Tells a client that the node is running while backpressure delays {@link Progress}. */
    record KeepAlive() implements IngestMessage {}

    /** Ends a stream: the client reconnects to {@code leaderAddress}, or to any node if it is null. */
    record Redirect(@Nullable String leaderAddress) implements IngestMessage {}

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
