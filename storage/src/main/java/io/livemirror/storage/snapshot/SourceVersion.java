package io.livemirror.storage.snapshot;

import java.util.Map;
import java.util.Set;

/** The versions of all tables of a source at one moment. Numbers increase. Neither collection is modified. */
record SourceVersion(long number, Map<Integer, TableVersion> tables, Set<Integer> droppedTableIds) {}
