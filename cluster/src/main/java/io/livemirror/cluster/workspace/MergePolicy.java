package io.livemirror.cluster.workspace;

import io.livemirror.catalog.TableFile;
import java.util.List;
import java.util.function.Predicate;

/** Chooses the small files to merge. Only the newest files are merged, so rows keep the order of their insertion. */
public final class MergePolicy {
    private static final int MIN_FILE_COUNT = 8;
    private static final long MAX_BYTES = 4 << 20;
    private static final long MAX_ROW_COUNT = 1 << 18;

    private MergePolicy() {}

    /**
     * Returns a suffix of {@code files}, or nothing. Except for the newest few, no file in it has more rows than all later ones together, so a row is
     * rewritten a logarithmic number of times.
     */
    public static List<TableFile> selectFiles(List<TableFile> files, Predicate<TableFile> isEligible) {
        int startIndex = files.size();
        long rowCount = 0;
        long byteCount = 0;
        for (TableFile file : files.reversed()) {
            if (!isEligible.test(file)
                    || (rowCount > 0 && file.rowCount() > rowCount && files.size() - startIndex >= MIN_FILE_COUNT / 2)
                    || rowCount + file.rowCount() > MAX_ROW_COUNT
                    || byteCount + file.byteCount() > MAX_BYTES) {
                break;
            }
            rowCount += file.rowCount();
            byteCount += file.byteCount();
            startIndex--;
        }
        return files.size() - startIndex < MIN_FILE_COUNT
                ? List.of()
                : List.copyOf(files.subList(startIndex, files.size()));
    }
}
