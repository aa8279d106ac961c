package io.livemirror.cluster.source;

/** Accepts change logs from inside this process, for the sources that this node leads. Thread-safe. */
public interface IngestService {
    /**
     * Starts a stream that supersedes the source's earlier one. The result goes to {@code listener}: {@link
     * IngestListener#onOpened}, or one of the calls that end a stream. On a member that does not lead, the stream first waits
     * half a second for that to change.
     */
    IngestStream openStream(int sourceId, IngestListener listener);

    /** Returns the position of the last batch that this node knows to be saved, or {@link SenderPosition#NONE}. It can block briefly. */
    default SenderPosition getSavedPosition(int sourceId) {
        return SenderPosition.NONE;
    }
}
