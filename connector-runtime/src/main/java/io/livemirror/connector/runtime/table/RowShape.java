package io.livemirror.connector.runtime.table;

import java.util.List;

/** The names and types of a table's columns, which is all that a change stream says about them. */
public record RowShape(List<Column> columns) {

    /** A column's name and declared type. */
    public record Column(String name, int typeOid, int typeModifier) {}

    public List<String> listNames() {
        return columns.stream().map(Column::name).toList();
    }
}
