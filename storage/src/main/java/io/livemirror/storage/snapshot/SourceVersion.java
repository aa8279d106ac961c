package io.livemirror.storage.snapshot;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The versions of all tables of a source at one moment, by slot number. Immutable; a successor copies one page of slots. */
final class SourceVersion {
    static final SourceVersion INITIAL = new SourceVersion(0, new TableVersion[0][]);

    private static final int PAGE_SIZE = 64;

    /** Higher in each successor. */
    final long number;

    private final @Nullable TableVersion[][] pages;

    private SourceVersion(long number, @Nullable TableVersion[][] pages) {
        this.number = number;
        this.pages = pages;
    }

    @Nullable
    TableVersion findTable(int slot) {
        return slot / PAGE_SIZE < pages.length ? pages[slot / PAGE_SIZE][slot % PAGE_SIZE] : null;
    }

    /** Slots are first used in ascending order. */
    SourceVersion createSuccessor(int slot, @Nullable TableVersion table) {
        int pageIndex = slot / PAGE_SIZE;
        @Nullable TableVersion[] page = new TableVersion[PAGE_SIZE];
        if (pageIndex < pages.length) {
            System.arraycopy(pages[pageIndex], 0, page, 0, PAGE_SIZE);
        }
        page[slot % PAGE_SIZE] = table;
        @Nullable TableVersion[][] newPages = Arrays.copyOf(pages, Math.max(pages.length, pageIndex + 1));
        newPages[pageIndex] = page;
        return new SourceVersion(number + 1, newPages);
    }

    /** Returns a successor with the same tables. */
    SourceVersion createSuccessor() {
        return new SourceVersion(number + 1, pages);
    }
}
