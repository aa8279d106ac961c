package io.livemirror.connector.runtime.table;

/** The entries of {@link PublishedTable#versions} for columns whose text is the current name of a database object. */
public final class NameVersions {
    /** A column number follows it. */
    public static final String COLUMN_PREFIX = "object names in column ";
    /** An object's id follows it. */
    private static final String NAME_PREFIX = "name of object ";

    private NameVersions() {}

    public static boolean isNameVersion(String versionName) {
        return versionName.startsWith(NAME_PREFIX);
    }

    public static boolean hasNames(PublishedTable table, int columnNumber) {
        return table.versions().containsKey(COLUMN_PREFIX + columnNumber);
    }

    /** Returns the objects that were dropped or renamed between two readings, and that the table's values can name. */
    public static long[] listChangedOids(PublishedTable previous, PublishedTable current) {
        return previous.versions().entrySet().stream()
                .filter(entry -> isNameVersion(entry.getKey())
                        && !entry.getValue().equals(current.versions().get(entry.getKey())))
                .map(entry -> entry.getKey().substring(NAME_PREFIX.length()))
                // The entries of a member repeat those of its table.
                .filter(oid -> !oid.contains(" "))
                .mapToLong(Long::parseLong)
                .toArray();
    }
}
