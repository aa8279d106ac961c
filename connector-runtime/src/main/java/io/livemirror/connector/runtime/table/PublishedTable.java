package io.livemirror.connector.runtime.table;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A table of the publication, with everything whose change can alter its rows without a message in the stream.
 *
 * @param keyNames the columns of its replica identity
 * @param keyProblem why the changes of the table or of a member cannot be followed and how to fix that, or null
 * @param rowFilterOid the {@code pg_publication_rel} row that has its row filter, or 0; see {@link #withSkippedChanges}
 * @param membership identifies the catalog rows through which it is published
 * @param fileNodes by relation OID, of the table or of each leaf partition; a rewrite changes one
 * @param versions by name, the identity of each catalog row that DDL replaces for good, even if later DDL undoes its effect
 * @param hasUnexplainedFile whether its file may come from {@code SET LOGGED}, with no entry in {@code versions} to tell
 * @param unpublishedNames its other columns
 * @param maxColumnNumber the highest column number so far, dropped columns included; 0 in earlier versions of the stored state
 */
public record PublishedTable(
        int oid,
        String schemaName,
        String name,
        boolean isPartitioned,
        List<PublishedColumn> columns,
        List<String> keyNames,
        @Nullable String keyProblem,
        long rowFilterOid,
        String membership,
        Map<Long, Long> fileNodes,
        Map<String, String> versions,
        boolean hasUnexplainedFile,
        List<String> unpublishedNames,
        TableHierarchy hierarchy,
        int maxColumnNumber) {
    /** Lower ids stand for tables that were read in another database. */
    public static final int FIRST_USER_OID = 16384;

    private static final long SKIPPED_CHANGES_FILTER_OID = -1;

    public PublishedTable {
        // Earlier versions of the stored state lack these.
        versions = Objects.requireNonNullElse(versions, Map.of());
        unpublishedNames = Objects.requireNonNullElse(unpublishedNames, List.of());
        hierarchy = Objects.requireNonNullElse(hierarchy, TableHierarchy.NONE);
    }

    /** Describes a table of a database without PostgreSQL's catalog. Another {@code rowsVersion} makes the table reload. */
    public static PublishedTable createPlain(
            int oid,
            String schemaName,
            String name,
            List<PublishedColumn> columns,
            List<String> keyNames,
            @Nullable String problem,
            int rowsVersion,
            int maxColumnNumber) {
        return new PublishedTable(
                oid,
                schemaName,
                name,
                false,
                columns,
                keyNames,
                problem,
                0,
                "",
                Map.of(),
                Map.of("rows", Integer.toString(rowsVersion)),
                false,
                List.of(),
                TableHierarchy.NONE,
                maxColumnNumber);
    }

    public PublishedTable withOid(int newOid) {
        return withNumbers(newOid, IntUnaryOperator.identity());
    }

    public PublishedTable withNumbers(int newOid, IntUnaryOperator columnNumbers) {
        return withColumns(newOid, column -> column.withNumber(columnNumbers.applyAsInt(column.number())));
    }

    public PublishedTable withColumns(int newOid, UnaryOperator<PublishedColumn> converter) {
        return new PublishedTable(
                newOid,
                schemaName,
                name,
                isPartitioned,
                columns.stream().map(converter).toList(),
                keyNames,
                keyProblem,
                rowFilterOid,
                membership,
                fileNodes,
                versions,
                hasUnexplainedFile,
                unpublishedNames,
                hierarchy,
                maxColumnNumber);
    }

    /**
     * Returns the definition of a table that keeps its mirrored rows and receives no change. It has a filter that no reading has, so every
     * release reloads the table when it follows one.
     */
    public PublishedTable withSkippedChanges() {
        return new PublishedTable(
                oid,
                schemaName,
                name,
                isPartitioned,
                columns,
                keyNames,
                keyProblem,
                SKIPPED_CHANGES_FILTER_OID,
                membership,
                fileNodes,
                versions,
                hasUnexplainedFile,
                unpublishedNames,
                hierarchy,
                maxColumnNumber);
    }

    public boolean skipsChanges() {
        return rowFilterOid == SKIPPED_CHANGES_FILTER_OID;
    }

    /** Returns whether the relation {@code relationOid} is the table or one of its members. */
    public boolean hasRelation(int relationOid) {
        return oid == relationOid || hierarchy.members().containsKey(Integer.toUnsignedLong(relationOid));
    }

    /** Returns the quoted, qualified name. */
    public String formatName() {
        return BindingRegistry.formatName(schemaName, name);
    }

    /** Returns whether a rewrite shows in {@link #fileNodes}. Otherwise any change of a type can have converted the values. */
    public boolean hasFileNodes() {
        return isPartitioned || !fileNodes.isEmpty();
    }

    public boolean isParent() {
        return isPartitioned || !hierarchy.members().isEmpty();
    }

    public @Nullable PublishedColumn findColumn(int number) {
        return columns.stream()
                .filter(column -> column.number() == number)
                .findFirst()
                .orElse(null);
    }

    public List<PublishedColumn> listKeyColumns() {
        return keyNames.stream()
                .flatMap(keyName ->
                        columns.stream().filter(column -> column.name().equals(keyName)))
                .toList();
    }

    public boolean hasPublishedKey() {
        return !keyNames.isEmpty() && listKeyColumns().size() == keyNames.size();
    }

    public RowShape getStreamedShape() {
        return PublishedColumn.createShape(
                columns.stream().filter(column -> !column.isComputed()).toList());
    }

    /** Returns the OIDs of the table and its members. */
    public long[] listRelationOids() {
        return LongStream.concat(
                        LongStream.of(Integer.toUnsignedLong(oid)),
                        hierarchy.members().keySet().stream().mapToLong(Long::longValue))
                .toArray();
    }

    /** Returns the relations under whose names the stream sends the table's changes. */
    public Set<Long> getStreamedOids() {
        return hierarchy.streamsMembers() ? fileNodes.keySet() : Set.of(Integer.toUnsignedLong(oid));
    }

    /** Returns the value of the mirrored table's member column in the rows of the relation {@code relationOid}. */
    public long getMemberKey(long relationOid) {
        return hierarchy.hasMemberKeys() && (int) relationOid != oid ? relationOid : 0;
    }

    /** Returns whether a replica identity index of the relation {@code relationOid} is what makes the key unique in it. */
    public boolean isKeyedByIndex(long relationOid) {
        boolean isRoot = (int) relationOid == oid;
        return (isRoot || hierarchy.hasMemberKeys())
                && "index".equals(versions.get(isRoot ? "primary key" : "primary key of table " + relationOid));
    }

    /** Returns, by label of the enum in {@code column}, the transaction that added or last renamed it. */
    public Map<String, Integer> mapLabelXids(PublishedColumn column) {
        return column.enumLabels().stream()
                .map(entry -> entry.split(":", 2))
                .collect(Collectors.toMap(
                        parts -> parts[1],
                        parts -> Integer.parseUnsignedInt(versions.getOrDefault("enum value " + parts[0], "0"))));
    }

    /** Returns the labels of the enum in {@code column} whose rows still come from its CREATE TYPE, so were never renamed. */
    public Set<String> listOriginalLabels(PublishedColumn column) {
        return column.enumLabels().stream()
                .map(entry -> entry.split(":", 2))
                .filter(parts -> versions.containsKey("original enum value " + parts[0]))
                .map(parts -> parts[1])
                .collect(Collectors.toSet());
    }

    /** Returns whether a new file of the relation has the old rows, or comes from a TRUNCATE that the stream sends. */
    public boolean hasExplainedFile(long relationOid) {
        return (int) relationOid == oid
                ? !hasUnexplainedFile
                : hierarchy.explainedFileOids().contains(relationOid);
    }

    /** Returns the definition of a new mirrored table. Only its key is NOT NULL, because shards can differ. */
    public TableSchema createSchema() {
        return createSchema(Set.of());
    }

    /** Omits the columns {@code excludedNames}, unless the key has them. */
    public TableSchema createSchema(Set<String> excludedNames) {
        List<ColumnSchema> mirrored = new ArrayList<>();
        for (PublishedColumn column : columns) {
            if (excludedNames.contains(column.name()) && !keyNames.contains(column.name())) {
                continue;
            }
            mirrored.add(new ColumnSchema(
                    column.number(),
                    column.name(),
                    column.type(),
                    !keyNames.contains(column.name()),
                    column.missingValue()));
        }
        List<Integer> keyNumbers = new ArrayList<>(
                listKeyColumns().stream().map(PublishedColumn::number).toList());
        if (hierarchy.hasMemberKeys()) {
            keyNumbers.add(PublishedColumn.TABLE_OID.number());
            mirrored.add(new ColumnSchema(
                    keyNumbers.getLast(), HiddenColumns.MEMBER_COLUMN_NAME, DataType.BIGINT, false, null));
        }
        return new TableSchema(0, 1, schemaName, name, mirrored, keyNumbers);
    }

    public static Set<String> listEnumLabels(Collection<PublishedTable> tables) {
        return tables.stream()
                .flatMap(table -> table.columns().stream())
                .flatMap(column -> column.enumLabels().stream())
                .collect(Collectors.toSet());
    }
}
