package io.livemirror.connector.runtime.schema;

import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.PublishedTables;
import java.util.List;

record TestTables(List<PublishedTable> tables) implements PublishedTables {}
