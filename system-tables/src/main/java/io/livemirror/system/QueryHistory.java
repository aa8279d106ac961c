package io.livemirror.system;

import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.scheduler.QueryUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's part of {@code system.query_history}. Sessions only enqueue entries, and one thread writes them. Thread-safe. */
public final class QueryHistory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryHistory.class);
    private static final long WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Each has its own limit, so that frequent entries do not evict rare ones. */
    enum Category {
        SHORT(16),
        SLOW_OR_FAILED(64),
        DEFINITION(32),
        LOGIN(8);

        private final int maxSegmentCount;

        Category(int maxSegmentCount) {
            this.maxSegmentCount = maxSegmentCount;
        }
    }

    record Segment(Category category, long id) {}

    private final Map<Category, HistoryLog> logs = new EnumMap<>(Category.class);
    private final Thread writer =
            Thread.ofPlatform().name("query-history").daemon().unstarted(this::writePeriodically);
    private long lastSequence;
    private boolean isFailing;
    private volatile boolean isClosed;

    private QueryHistory() {}

    public static QueryHistory open(Path directory) throws IOException {
        QueryHistory history = new QueryHistory();
        for (Category category : Category.values()) {
            HistoryLog log = new HistoryLog(
                    directory.resolve(category.name().toLowerCase(Locale.ROOT)), category.maxSegmentCount);
            history.lastSequence = Math.max(history.lastSequence, log.recoverSegments());
            history.logs.put(category, log);
        }
        history.writer.start();
        return history;
    }

    public void addEntry(HistoryEntry entry) {
        Category category = switch (entry.kind()) {
            case DEFINITION -> entry.hasSucceeded() ? Category.DEFINITION : Category.SLOW_OR_FAILED;
            case LOGIN -> Category.LOGIN;
            case STATEMENT ->
                entry.durationNanos() < MIN_SLOW_NANOS && entry.hasSucceeded()
                        ? Category.SHORT
                        : Category.SLOW_OR_FAILED;
        };
        if (getLog(category).enqueueEntry(entry) || category == Category.DEFINITION) {
            LockSupport.unpark(writer);
        }
    }

    /** {@code role} is null if the client named none that exists. That name is not stored, because it can be a mistyped password. */
    public void addRefusedLogin(@Nullable RoleDefinition role, String clientAddress, SqlState sqlState) {
        addEntry(new HistoryEntry(
                HistoryEntry.Kind.LOGIN,
                0,
                role == null ? HistoryEntry.NO_ROLE_ID : role.id(),
                role == null ? "" : role.name(),
                "",
                clientAddress,
                "",
                Clock.SYSTEM.getWallMicros(),
                0,
                HistoryEntry.NO_SNAPSHOT,
                QueryUsage.NONE,
                false,
                sqlState.getCode()));
    }

    /** Returns the segments, which have all entries that were added before this call. */
    List<Segment> listSegments() {
        writeQueues();
        return Stream.of(Category.values())
                .flatMap(category -> getLog(category).listSegmentIds().stream().map(id -> new Segment(category, id)))
                .toList();
    }

    byte[] readSegment(Segment segment) {
        try {
            return getLog(segment.category).readSegment(segment.id);
        } catch (IOException e) {
            throw new LivemirrorException(SqlState.IO_ERROR, "cannot read the query history: " + e, e);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        LockSupport.unpark(writer);
        writeQueues();
    }

    private HistoryLog getLog(Category category) {
        return Objects.requireNonNull(logs.get(category));
    }

    private void writePeriodically() {
        while (!isClosed) {
            writeQueues();
            LockSupport.parkNanos(WRITE_INTERVAL_NANOS);
        }
    }

    private synchronized void writeQueues() {
        long previousSequence = lastSequence;
        try {
            for (HistoryLog log : logs.values()) {
                log.writeQueue(() -> ++lastSequence);
            }
            isFailing &= lastSequence == previousSequence;
        } catch (IOException | OutOfMemoryError e) {
            if (!isFailing) {
                LOGGER.warn("Discarding entries of the query history: {}", e.toString());
            }
            isFailing = true;
        }
    }
}
