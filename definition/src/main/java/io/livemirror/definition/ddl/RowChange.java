package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.TableFile;
import io.livemirror.catalog.Workspaces;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.security.Authorization;
import io.livemirror.definition.security.Privileges;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the writable {@code table} the files {@code newFiles} instead of its own.
 *
 * @param snapshotMicros the table's {@link WritableTable#snapshotMicros} after the change
 * @param isExclusive whether it depends on the table's other rows. Otherwise it removes only files of its own transaction, and
 *     commutes with the changes of others.
 */
public record RowChange(
        WritableTable table,
        List<TableFile> newFiles,
        @Nullable Long snapshotMicros,
        boolean isExclusive,
        Authorization authorization,
        Set<Grant.Privilege> privileges)
        implements CatalogChange.Edit {

    public static void requirePrivileges(RoleRights rights, WritableTable table, Set<Grant.Privilege> privileges) {
        TableSchema schema = table.getSchema();
        Privileges.requireNamespacePrivilege(rights, schema.schemaName(), Namespace.Privilege.USAGE);
        if (!privileges.stream().allMatch(privilege -> rights.hasPrivilege(schema.id(), privilege))) {
            throw Privileges.createDenial("table " + schema.name());
        }
        if (rights.findPolicies(schema.id()) != null
                && !Set.of(Grant.Privilege.TRUNCATE).containsAll(privileges)) {
            throw LivemirrorException.createUnsupported(
                    "a write to \"%s\" by a role that is subject to its row security".formatted(schema.name()));
        }
    }

    /** A DELETE must work in a full schema, although its rewritten files can be larger. */
    public static boolean isSubjectToQuota(Set<Grant.Privilege> privileges) {
        return !privileges.equals(Set.of(Grant.Privilege.DELETE));
    }

    /** Returns the version of {@code table} in {@code catalog}, and fails unless it has the same structure. */
    public static WritableTable reloadTable(Catalog catalog, WritableTable table) {
        WritableTable current = catalog.getWorkspaces().findVersion(table);
        if (current == null || !current.hasSameStructure(table)) {
            throw createConflict(table, "dropped or altered");
        }
        return current;
    }

    /** Like {@link #reloadTable}, but also fails after a rename, so that a query that names the table has read it. */
    public static WritableTable reloadNamedTable(Catalog catalog, WritableTable table) {
        WritableTable current = reloadTable(catalog, table);
        if (!current.getSchema().name().equals(table.getSchema().name())) {
            throw createConflict(table, "renamed");
        }
        return current;
    }

    @Override
    public void apply(CatalogEditor editor, Consumer<String> notices) {
        Catalog catalog = editor.getCatalog();
        WritableTable current = reloadNamedTable(catalog, table);
        requirePrivileges(
                new RoleRights(catalog, authorization.reloadRoles(catalog).currentRole()), current, privileges);
        editor.putWritableTable(
                current.withFiles(current.files().equals(table.files()) ? newFiles : combineFiles(current.files()))
                        .withSnapshot(catalog.features().hasLevel5() ? snapshotMicros : null));
        long addedBytes = TableFile.sumBytes(newFiles) - TableFile.sumBytes(table.files());
        if (addedBytes > 0 && isSubjectToQuota(privileges)) {
            catalog.getWorkspaces().checkQuota(current.getSchema().schemaName(), addedBytes);
        }
        int addedCount = newFiles.size() - table.files().size();
        if (addedCount > 0
                && catalog.getWorkspaces().tables().values().stream()
                                        .mapToInt(other -> other.files().size())
                                        .sum()
                                + addedCount
                        > Workspaces.MAX_FILE_COUNT) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "all writable tables together can have at most %d files".formatted(Workspaces.MAX_FILE_COUNT));
        }
    }

    /** Returns one change with the effect of this one and then {@code next}, or null if that does not continue this one. */
    public @Nullable RowChange tryAppend(RowChange next) {
        if (!next.table.equals(table.withFiles(newFiles).withSnapshot(snapshotMicros))
                || !next.authorization.equals(authorization)) {
            return null;
        }
        Set<Grant.Privilege> allPrivileges = new HashSet<>(privileges);
        allPrivileges.addAll(next.privileges);
        return new RowChange(
                table,
                next.newFiles,
                next.snapshotMicros,
                isExclusive || next.isExclusive,
                authorization,
                allPrivileges);
    }

    private List<TableFile> combineFiles(List<TableFile> currentFiles) {
        Set<TableFile> oldFiles = Set.copyOf(table.files());
        Set<TableFile> removedFiles = new HashSet<>(oldFiles);
        newFiles.forEach(removedFiles::remove);
        if (isExclusive || !Set.copyOf(currentFiles).containsAll(removedFiles)) {
            throw createConflict(table, "written");
        }
        return Stream.concat(
                        currentFiles.stream().filter(file -> !removedFiles.contains(file)),
                        newFiles.stream().filter(file -> !oldFiles.contains(file)))
                .toList();
    }

    private static LivemirrorException createConflict(WritableTable table, String change) {
        return new LivemirrorException(
                SqlState.SERIALIZATION_FAILURE,
                "another transaction has %s table \"%s\"; repeat the transaction"
                        .formatted(change, table.getSchema().formatName()));
    }
}
