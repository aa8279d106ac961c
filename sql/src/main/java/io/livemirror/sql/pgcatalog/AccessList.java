package io.livemirror.sql.pgcatalog;

import io.livemirror.execution.function.PostgresNames;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owner of an object and the grants on it.
 *
 * @param ownerOid 0 if the superusers own the object
 */
public record AccessList(long ownerOid, List<Item> items) {
    public static final AccessList EMPTY = new AccessList(0, List.of());

    static final List<String> WRITABLE_TABLE_PRIVILEGES =
            List.of("INSERT", "SELECT", "UPDATE", "DELETE", "TRUNCATE", "MAINTAIN");

    /** In the order of {@link #PRIVILEGE_LETTERS}. */
    private static final List<String> PRIVILEGE_NAMES =
            List.of("INSERT", "SELECT", "UPDATE", "DELETE", "TRUNCATE", "MAINTAIN", "USAGE", "CREATE");

    private static final String PRIVILEGE_LETTERS = "arwdDmUC";

    /** A grant. {@code granteeName} is empty for PUBLIC, and {@code columnName} is null for the whole object. */
    public record Item(
            String granteeName, String privilege, @Nullable String columnName) {}

    /** Adds the {@code privileges} of an owning role, which PostgreSQL lists once the object has a grant. */
    AccessList withOwnerItems(String ownerName, List<String> privileges) {
        if (ownerOid == 0 || items.stream().allMatch(item -> item.columnName != null)) {
            return this;
        }
        Stream<Item> ownerItems = privileges.stream().map(privilege -> new Item(ownerName, privilege, null));
        return new AccessList(
                ownerOid, Stream.concat(ownerItems, items.stream()).distinct().toList());
    }

    /** Returns the grants on the object, or on only one of its columns, in the text form of {@code aclitem}. */
    @Nullable
    List<String> formatItems(@Nullable String columnName, String ownerName) {
        Map<String, String> lettersByGrantee = new LinkedHashMap<>();
        items.stream()
                .filter(item -> Objects.equals(item.columnName, columnName))
                .sorted(Comparator.comparingInt(item -> PRIVILEGE_NAMES.indexOf(item.privilege)))
                .forEach(item -> lettersByGrantee.merge(
                        item.granteeName.isEmpty() ? "" : PostgresNames.quoteIdentifier(item.granteeName),
                        String.valueOf(PRIVILEGE_LETTERS.charAt(PRIVILEGE_NAMES.indexOf(item.privilege))),
                        String::concat));
        return lettersByGrantee.isEmpty()
                ? null
                : lettersByGrantee.entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + entry.getValue() + "/"
                                + PostgresNames.quoteIdentifier(ownerName))
                        .toList();
    }
}
