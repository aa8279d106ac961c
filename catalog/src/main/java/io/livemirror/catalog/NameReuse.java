package io.livemirror.catalog;

/**
 * A name that a table or a column has taken from another one.
 *
 * @param tableVersion the first version of the table in which the name has its new meaning
 * @param columnId the column that took the name, or 0 if the table did
 * @param formerColumnId the column that had the name, or 0
 */
public record NameReuse(int tableId, int tableVersion, String name, int columnId, int formerColumnId) {
    public boolean namesTable() {
        return columnId == 0;
    }

    NameReuse withTableId(int newTableId) {
        return new NameReuse(newTableId, tableVersion, name, columnId, formerColumnId);
    }
}
