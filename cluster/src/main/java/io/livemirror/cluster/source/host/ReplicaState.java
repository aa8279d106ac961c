package io.livemirror.cluster.source.host;

/** How far a member is from answering queries at full speed. {@link SourceReplica} lists the transitions. */
enum ReplicaState {
    /** It only stores the log. */
    LOG_ONLY,
    /** It should serve, and waits for its log to catch up or for the retry of a failed session. */
    WAITING,
    /** It opens a checkpoint, and replays what was saved before that began. */
    RESTORING,
    /** It answers queries at older snapshots, and has not been up to date since its restore. */
    CATCHING_UP,
    /** It is up to date. It runs copies of the queries, and takes work only if no warm replica can. */
    WARMING,
    /** It is up to date, and runs at full speed. */
    WARM,
    /** It was warm, and now has a large backlog. */
    LAGGING;

    boolean isUpToDate() {
        return this == WARMING || this == WARM;
    }

    boolean isRebuilding() {
        return this == RESTORING || this == CATCHING_UP;
    }

    boolean hasWarmedUp() {
        return this == WARM || this == LAGGING;
    }
}
