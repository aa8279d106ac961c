package io.livemirror.query;

/** How many queries of one resource group run, and how many wait for admission. An idle cursor is neither. */
public record GroupLoad(int runningCount, int queuedCount) {
    public static final GroupLoad NONE = new GroupLoad(0, 0);

    public GroupLoad addLoad(GroupLoad other) {
        return new GroupLoad(runningCount + other.runningCount, queuedCount + other.queuedCount);
    }
}
