package io.livemirror.server.export;

/** Shows the exported row count on standard error, if that is a terminal. */
final class ProgressBar {
    private static final int WIDTH = 30;

    private final long totalRowCount;

    @SuppressWarnings("SystemConsoleNull") // Java 25 returns null when there is no terminal.
    private final boolean isVisible = System.console() != null;

    /** Creates a bar, or only a counter if {@code totalRowCount} is 0. */
    ProgressBar(long totalRowCount) {
        this.totalRowCount = totalRowCount;
    }

    void update(long rowCount) {
        if (!isVisible) {
            return;
        }
        if (totalRowCount == 0) {
            System.err.printf("\r%,d rows", rowCount);
        } else {
            int filledWidth = (int) (WIDTH * rowCount / totalRowCount);
            System.err.printf(
                    "\r[%s%s] %,d of %,d rows",
                    "#".repeat(filledWidth), " ".repeat(WIDTH - filledWidth), rowCount, totalRowCount);
        }
    }

    void clear() {
        if (isVisible) {
            System.err.print("\r\033[K");
        }
    }
}
