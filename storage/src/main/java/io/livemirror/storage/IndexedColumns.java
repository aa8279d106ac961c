package io.livemirror.storage;

import io.livemirror.core.schema.TableSchema;
import java.util.List;

/** The definition of a secondary index. */
public record IndexedColumns(TableSchema table, List<Integer> columnIds) {}
