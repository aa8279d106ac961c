package io.livemirror.sql.pgcatalog;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ObjectIdentifier;
import io.livemirror.core.type.SmallintVector;
import io.livemirror.core.type.TypeNames;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.Relation.Column;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relation whose rows are computed when a query reads it.
 *
 * <p>A definition is {@code schema.name oid column:type ...}, continued on indented lines. A type that ends in {@code !}
 * is NOT NULL: if a row omits that column, it has the type's zero value instead of NULL.
 */
public final class VirtualRelation {
    private final long oid;
    private final Relation.VirtualTable table;
    private final Set<String> columnNames = new HashSet<>();
    private final Set<String> notNullColumnNames = new HashSet<>();

    private VirtualRelation(String definition) {
        List<String> words = List.of(definition.strip().split("\\s+", -1));
        String[] nameParts = words.getFirst().split("\\.", 2);
        List<Column> columns = new ArrayList<>();
        for (String word : words.subList(2, words.size())) {
            String[] nameAndType = word.split(":", 2);
            String typeName = nameAndType[1].replace("!", "");
            columns.add(new Column(
                    nameAndType[0],
                    typeName.equals(SmallintVector.NAME)
                            ? SmallintVector.TYPE
                            : TypeNames.resolveType(typeName, List.of())));
            columnNames.add(nameAndType[0]);
            if (word.endsWith("!")) {
                notNullColumnNames.add(nameAndType[0]);
            }
        }
        oid = Long.parseLong(words.get(1));
        table = new Relation.VirtualTable(nameParts[0], nameParts[1], List.copyOf(columns));
    }

    /** Reads the definitions in the resource {@code relations.txt} beside {@code owner}, by qualified name. */
    public static Map<String, VirtualRelation> loadDefinitions(Class<?> owner) {
        try (InputStream input = Objects.requireNonNull(owner.getResourceAsStream("relations.txt"))) {
            Map<String, VirtualRelation> relations = new LinkedHashMap<>();
            for (String definition : new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .strip()
                    .split("\\R(?=\\S)", -1)) {
                if (!definition.startsWith("#")) {
                    VirtualRelation relation = new VirtualRelation(definition);
                    relations.put(relation.table.schemaName() + "." + relation.table.name(), relation);
                }
            }
            return Collections.unmodifiableMap(relations);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public Relation.VirtualTable getTable() {
        return table;
    }

    public RelationMetadata getMetadata() {
        List<RelationMetadata.Attribute> attributes = table.columns().stream()
                .map(column -> new RelationMetadata.Attribute(
                        column.name(), column.type(), !notNullColumnNames.contains(column.name()), null))
                .toList();
        return new RelationMetadata(
                oid,
                table.schemaName(),
                table.name(),
                attributes,
                List.of(),
                null,
                List.of(),
                AccessList.EMPTY,
                RelationMetadata.Details.NONE);
    }

    public List<Batch> createBatches(List<VirtualRow> rows) {
        List<Batch> batches = new ArrayList<>();
        for (int start = 0; start < rows.size(); start += Batch.TARGET_ROW_COUNT) {
            batches.add(createBatch(rows.subList(start, Math.min(start + Batch.TARGET_ROW_COUNT, rows.size()))));
        }
        return batches;
    }

    public Batch createBatch(List<VirtualRow> rows) {
        for (VirtualRow row : rows) {
            if (!columnNames.containsAll(row.getColumnNames())) {
                throw new IllegalArgumentException(table.name() + " lacks one of the columns " + row.getColumnNames());
            }
        }
        ColumnVector[] vectors = new ColumnVector[table.columns().size()];
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            Column column = table.columns().get(columnIndex);
            Object defaultValue = notNullColumnNames.contains(column.name()) ? createZeroValue(column.type()) : null;
            @Nullable Object[] values = new Object[rows.size()];
            for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
                Object value = rows.get(rowIndex).findValue(column.name());
                values[rowIndex] = value == null ? defaultValue : value;
            }
            vectors[columnIndex] = Values.createVector(column.type(), values, values.length);
        }
        return new Batch(vectors, rows.size());
    }

    private static Object createZeroValue(DataType type) {
        return switch (type.kind()) {
            case ARRAY -> List.of();
            case REGPROC -> new ObjectIdentifier(0, "-");
            case TEXT, NAME, VARCHAR, INTERNAL_CHAR -> "";
            default -> 0L;
        };
    }
}
