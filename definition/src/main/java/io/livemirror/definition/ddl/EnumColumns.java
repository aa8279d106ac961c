package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.LabelMap;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.relation.KnownEnums;
import io.livemirror.definition.relation.LabelResolver.SourceEnum;
import io.livemirror.sql.parser.SqlParser;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the enum columns of writable tables follow the mirrored columns that they were copied from. A column that cannot follow keeps its
 * definition and its values, and a statement that mixes it with the newer definition fails.
 */
public final class EnumColumns {
    /** A source's migration of one enum. {@code renamedLabels} has the current label of each renamed value. */
    public record Migration(EnumType previous, EnumType current, Map<String, String> renamedLabels) {}

    private record Successor(EnumType type, Map<String, String> renamedLabels) {}

    private final Set<EnumType> previousTypes;
    private final Set<EnumType> mirroredTypes;

    /** The migrations from a definition that no active source has any more. */
    private final List<Migration> lastMigrations;

    /** By a type that was merged during a rename, its successor. */
    private final Map<EnumType, Successor> reuseSuccessors = new HashMap<>();

    private final List<Migration> migrations;

    /** {@code migrations} have led from the mirrored tables of {@code before} to those of {@code catalog}, and imply {@code mergedMigrations}. */
    public EnumColumns(Catalog before, Catalog catalog, List<Migration> migrations, List<Migration> mergedMigrations) {
        this.migrations = migrations;
        previousTypes = listMirroredTypes(before);
        mirroredTypes = listMirroredTypes(catalog);
        mergedMigrations.forEach(migration ->
                reuseSuccessors.put(migration.previous, new Successor(migration.current, migration.renamedLabels)));
        Set<EnumType> leftTypes = listSourceTypes(before);
        leftTypes.removeAll(listSourceTypes(catalog));
        lastMigrations = migrations.stream()
                .filter(migration -> leftTypes.contains(migration.previous))
                .toList();
    }

    private static Set<EnumType> listSourceTypes(Catalog catalog) {
        return KnownEnums.listServedEnums(catalog).stream()
                .map(SourceEnum::type)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static Set<EnumType> listMirroredTypes(Catalog catalog) {
        return catalog.tables().values().stream()
                .flatMap(table -> table.schema().columns().stream())
                .map(column -> column.type().details())
                .filter(EnumType.class::isInstance)
                .map(EnumType.class::cast)
                .collect(Collectors.toSet());
    }

    public static boolean hasEnum(WritableTable table) {
        return table.getSchema().columns().stream()
                .anyMatch(column -> column.type().details() instanceof EnumType);
    }

    /** Returns {@code table} with the current definition of each enum. */
    public WritableTable followEnums(WritableTable table) {
        WritableTable followed = table;
        for (ColumnSchema column : table.getSchema().columns()) {
            if (column.type().details() instanceof EnumType type && reuseSuccessors.containsKey(type)) {
                Successor successor = reuseSuccessors.get(type);
                followed = successor.equals(new Successor(type, Map.of()))
                        ? followed
                        : redefineColumn(followed, column, successor);
            } else if (column.type().details() instanceof EnumType type && !mirroredTypes.contains(type)) {
                List<Successor> successors = mirroredTypes.stream()
                        .flatMap(candidate -> Stream.ofNullable(tryFollow(type, candidate)))
                        .toList();
                if (successors.isEmpty()) {
                    // The shards group their statements differently, so only the column's own definition tells what a
                    // rename means.
                    successors = lastMigrations.stream()
                            .filter(migration -> migration.previous.equals(type))
                            .map(migration -> new Successor(migration.current, migration.renamedLabels))
                            .toList();
                }
                followed = successors.size() == 1 ? redefineColumn(followed, column, successors.getFirst()) : followed;
            }
        }
        return followed;
    }

    /** Returns null unless {@code candidate} is a later definition of {@code type} that has all its values. */
    private @Nullable Successor tryFollow(EnumType type, EnumType candidate) {
        Migration migration = migrations.stream()
                .filter(each -> hasSameName(each.previous, type) && hasSameName(each.current, candidate))
                .findFirst()
                .orElse(null);
        // Labels do not identify values: a column that has missed a rename can have a label that the source has reused.
        if (migration == null || !(migration.previous.equals(type) || previousTypes.contains(type))) {
            return null;
        }
        Map<String, String> renamedLabels = new HashMap<>(migration.renamedLabels);
        renamedLabels.keySet().retainAll(type.getLabels());
        // A new label that only another shard has can be a renamed value.
        if (!candidate.getLabels().stream()
                .allMatch(label -> type.getLabels().contains(label)
                        || migration.current.getLabels().contains(label))) {
            return null;
        }
        // Until the last shard has migrated, the mirrored column has the former labels too. If one is reused, another
        // shard's migration
        // can have applied the same rename to the column.
        if (!(candidate.equals(migration.current) && migration.previous.equals(type))
                && candidate.getLabels().stream().anyMatch(renamedLabels::containsKey)) {
            return null;
        }
        List<String> labels = type.getLabels().stream()
                .map(label -> renamedLabels.getOrDefault(label, label))
                .toList();
        boolean hasAllValues = candidate.getLabels().containsAll(labels);
        return hasAllValues ? new Successor(candidate, renamedLabels) : null;
    }

    private static WritableTable redefineColumn(WritableTable table, ColumnSchema column, Successor successor) {
        LabelMap labels = new LabelMap(column.id(), column.type().kind() == TypeKind.ARRAY, successor.renamedLabels);
        String defaultText = column.defaultText();
        TableEditor editor = TableEditor.alterTable(table);
        editor.redefineEnum(
                column.name(),
                column.type().withDetails(successor.type),
                defaultText == null ? null : labels.mapValue(defaultText));
        WritableTable redefined = table.withDefinition(editor.build());
        if (successor.renamedLabels.isEmpty()) {
            return redefined;
        }
        Map<Integer, String> defaultExpressions = new HashMap<>(table.defaultExpressions());
        defaultExpressions.computeIfPresent(
                column.id(), (_, sql) -> SqlParser.replaceStrings(sql, text -> mapConstant(labels, text)));
        return redefined
                .withDefaultExpressions(defaultExpressions)
                .withFiles(table.files().stream()
                        .map(file -> file.withRenamedLabels(labels))
                        .toList());
    }

    /** The default of an array can have the text of the whole array, or of its elements. */
    private static String mapConstant(LabelMap labels, String text) {
        try {
            return labels.mapValue(text);
        } catch (LivemirrorException _) {
            return labels.currentLabels().getOrDefault(text, text);
        }
    }

    private static boolean hasSameName(EnumType first, EnumType second) {
        return first.hasName(second.schemaName(), second.name());
    }
}
