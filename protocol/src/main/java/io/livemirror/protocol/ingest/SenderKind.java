package io.livemirror.protocol.ingest;

/** Where a sender's transactions come from.  */
public enum SenderKind {
    /** A sender that does not receive the {@link LoadedSequences}, such as one of release 0.4.0. */
    UNSPECIFIED,
    /** The source's own change log, which can be redelivered. */
    CHANGE_LOG,
    /** Files, whose transactions take the next free sequences. */
    FILE_LOAD
}
