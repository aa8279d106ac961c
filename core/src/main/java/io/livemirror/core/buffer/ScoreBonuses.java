package io.livemirror.core.buffer;

/** The ticks that a sweep adds to the scores of reserved pages and of other index pages. */
record ScoreBonuses(int reservedTicks, int indexTicks) {
    static final ScoreBonuses NONE = new ScoreBonuses(0, 0);

    int getTicks(BufferPool.Region region) {
        return switch (region) {
            case RESERVED -> reservedTicks;
            case INDEX -> indexTicks;
            case COLUMNS, TRANSIENT -> 0;
        };
    }
}
