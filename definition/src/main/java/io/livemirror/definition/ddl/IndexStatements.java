package io.livemirror.definition.ddl;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.ast.DefinitionStatement.CreateIndex;
import io.livemirror.sql.ast.QualifiedName;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** CREATE INDEX and DROP INDEX on writable tables. The session checks the existing rows against a new unique index. */
final class IndexStatements {
    private IndexStatements() {}

    static CatalogChange compileCreate(CreateIndex create, SearchPath searchPath) {
        return new CatalogChange("CREATE INDEX", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            WritableTable table = catalog.getWorkspaces()
                    .tables()
                    .get(SearchPath.getRelationId(
                            catalog, CatalogObjects.getRelation(catalog, searchPath, create.table())));
            if (table == null) {
                throw LivemirrorException.createUnsupported("an index on a mirrored table or a view");
            }
            addIndex(editor, table, create, "idx", notices);
        });
    }

    /** Stores and returns {@code table} with the index. A generated name ends with {@code suffix}. */
    static WritableTable addIndex(
            CatalogEditor editor, WritableTable table, CreateIndex create, String suffix, Consumer<String> notices) {
        Catalog catalog = editor.getCatalog();
        TableSchema schema = table.getSchema();
        Predicate<String> isTaken = name -> findIndexedTable(catalog, schema.schemaName(), name) != null
                || CatalogObjects.hasRelation(catalog, schema.schemaName(), name);
        String name = create.name();
        if (name == null) {
            String prefix = schema.name() + "_" + String.join("_", create.columnNames()) + "_" + suffix;
            name = prefix;
            for (int number = 1; isTaken.test(name); number++) {
                name = prefix + number;
            }
        } else if (isTaken.test(name)) {
            CatalogObjects.reportDuplicate(SqlState.DUPLICATE_TABLE, "relation", name, create.ifNotExists(), notices);
            return table;
        }
        WritableTable.Index index = new WritableTable.Index(
                name, TableEditor.alterTable(table).resolveKey(create.columnNames()), create.isUnique());
        WritableTable indexed = table.withIndexes(
                Stream.concat(table.indexes().stream(), Stream.of(index)).toList());
        editor.putWritableTable(indexed);
        return indexed;
    }

    /** Returns false if there is no such index. */
    static boolean removeIndex(CatalogEditor editor, SearchPath searchPath, QualifiedName name) {
        WritableTable table = findIndexedTable(editor.getCatalog(), searchPath, name);
        if (table != null) {
            editor.putWritableTable(table.withIndexes(table.indexes().stream()
                    .filter(index -> !index.name().equals(name.name()))
                    .toList()));
        }
        return table != null;
    }

    static @Nullable WritableTable findIndexedTable(Catalog catalog, SearchPath searchPath, QualifiedName name) {
        Stream<String> schemaNames = name.schemaName() != null
                ? Stream.of(name.schemaName())
                : Stream.concat(Stream.of(WritableTable.TEMPORARY_SCHEMA_NAME), searchPath.schemaNames().stream());
        return schemaNames
                .flatMap(schemaName -> Stream.ofNullable(findIndexedTable(catalog, schemaName, name.name())))
                .findFirst()
                .orElse(null);
    }

    private static @Nullable WritableTable findIndexedTable(Catalog catalog, String schemaName, String indexName) {
        return catalog.getWorkspaces()
                .findTable(table -> table.getSchema().schemaName().equals(schemaName)
                        && table.indexes().stream()
                                .anyMatch(index -> index.name().equals(indexName)));
    }
}
