package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.binlog.BinlogReader;
import io.livemirror.connector.mysql.binlog.TransactionHeader;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Stores a {@link ResumeHint} for each part of the binary log, once the mirror has saved its transaction. */
final class ResumeHintWriter {
    private static final long INTERVAL_BYTES = 16 << 20;
    private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Candidate(ResumeHint hint, long offset) {}

    private final MysqlContext context;
    private volatile @Nullable Candidate candidate;
    private long candidatePosition;

    ResumeHintWriter(MysqlContext context) {
        this.context = context;
    }

    /** The stream calls it when {@code binlog} has read the {@code header} of the transaction after {@code previous}. */
    void recordTransaction(BinlogReader binlog, TransactionHeader header, StreamPosition previous) {
        if (binlog.getPosition() - candidatePosition > INTERVAL_BYTES && candidate == null) {
            candidatePosition = binlog.getPosition();
            candidate = new Candidate(
                    new ResumeHint(
                            context.server().uuid(),
                            binlog.getEventStart(),
                            header.getFingerprint(),
                            previous.formatGtids()),
                    previous.offset() + 1);
        }
    }

    /** Runs until the session ends. */
    void writeHints(LongSupplier savedOffset) throws InterruptedException {
        while (true) {
            context.scope().sleepNanos(POLL_NANOS);
            Candidate current = candidate;
            if (current != null && savedOffset.getAsLong() >= current.offset) {
                context.source().store().writeHint(current.hint);
                candidate = null;
            }
        }
    }
}
