package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.table.ColumnDefault;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.ddl.TableEditor;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a source's new column shows in the rows of the sources that lack it: the value that its own older rows got, if those
 * and the declared default agree on a constant, and otherwise an error. See {@link TableOrigin#unknownDefaults}.
 */
final class ColumnDefaults {
    private final Input input;
    private final MirroredTable mirrored;
    private final PublishedTable table;
    private final @Nullable TableMapping previous;

    /** Whether the mirror has seen that the table keeps its rows, so that {@link PublishedColumn#missingValue} is complete. */
    private final boolean keepsRows;

    private final boolean mayHaveRename;

    /** {@code previous} is null unless it maps the same relation to the same columns. */
    ColumnDefaults(Input input, MirroredTable mirrored, PublishedTable table, @Nullable TableMapping previous) {
        this.input = input;
        this.mirrored = mirrored;
        this.table = table;
        this.previous = previous;
        keepsRows = previous != null
                && (previous.isLoaded() || table.hasFileNodes())
                && new ChangeClassifier(previous, table, input.sizes(), _ -> true).findReloadCause() == null;
        // A connector without file nodes can match the columns of a copy of the table by name, as the mirror does for
        // another table.
        TableMapping replaced = previous != null ? previous : findReplacedMapping();
        mayHaveRename = replaced != null
                && (previous == null || (!keepsRows && !table.hasFileNodes()))
                && !keepsColumnNames(replaced.source());
    }

    /** Returns the value in the text that a mirrored column of {@code type} stores as its default. */
    static @Nullable String formatMissingValue(PublishedColumn column, DataType type) {
        return formatValue(column.missingValue(), column.type(), type);
    }

    /** Returns the default of the mirrored column that is created for {@code column}. */
    @Nullable
    String findMirroredDefault(PublishedColumn column) {
        // A variable value otherwise stays the default, which spares an update of this source's rows.
        boolean isUnknown = mayBeRenamed(column)
                || (hasVariableValue(column)
                        && input.hasIrreplaceableRows()
                                .test(mirrored.definition.schema().id()));
        if (isUnknown && isNew(column)) {
            return null;
        }
        String value = formatMissingValue(column, column.type());
        if (value == null && !keepsRows && isNew(column)) {
            value = findDeclaredConstant(column);
        }
        return TableEditor.isDefaultTooLong(value) ? null : value;
    }

    /** Records the columns that only this source fills, and from now on. {@code columnIds} is by column number. */
    void recordUnknownDefaults(Map<Integer, Integer> columnIds) {
        List<TableBinding> peers = mirrored.listPeerBindings();
        for (PublishedColumn column : table.columns()) {
            ColumnSchema target = mirrored.findColumn(columnIds.getOrDefault(column.number(), 0));
            if (target != null
                    && (target.defaultText() == null || hasUnconfirmedValue(column))
                    && mirrored.oldBinding.findColumn(target.id()) == null
                    && isNew(column)
                    && !table.keyNames().contains(column.name())
                    && !mirrored.origin.outdatedTypeColumnIds.contains(target.id())
                    && MirroredTable.listBoundColumns(peers, target.id()).isEmpty()
                    && !isNullInOlderRows(column)) {
                mirrored.recordUnknownDefault(target.id());
            }
        }
    }

    /** The mirror lacks the source's defaults, so a pushed insert that omitted their columns would store NULL. */
    void recordComputedDefaults(Map<Integer, Integer> columnIds, Set<Integer> keyColumnIds) {
        if (!mirrored.isAlterable()) {
            return;
        }
        for (PublishedColumn column : table.columns()) {
            ColumnDefault declared = input.publication().findDefault(table, column);
            ColumnSchema target = declared != null && declared.isDefined()
                    ? mirrored.findColumn(columnIds.getOrDefault(column.number(), 0))
                    : null;
            if (target != null && target.defaultText() == null && !keyColumnIds.contains(target.id())) {
                mirrored.editor.setComputedDefault(target.name());
            }
        }
    }

    private boolean isNullInOlderRows(PublishedColumn column) {
        if (mayBeRenamed(column) || column.missingValue() != null || column.isComputed()) {
            return false;
        }
        // A migration can backfill a NOT NULL column, or drop the default with which it has added one.
        ColumnDefault declared = input.publication().findDefault(table, column);
        if (keepsRows && previous != null && previous.source().findColumn(column.number()) == null) {
            return declared == null || declared.isNullable();
        }
        return declared != null
                && !declared.isDefined()
                && (declared.isNullable() || mirrored.oldBinding.columns().isEmpty());
    }

    /** Returns whether the older rows got a value that was computed once, and that would differ on another shard. */
    private boolean hasVariableValue(PublishedColumn column) {
        ColumnDefault declared = input.publication().findDefault(table, column);
        return declared != null && declared.isVariable();
    }

    /** Returns whether the older rows have a value that the column's current default does not show to be a constant. */
    private boolean hasUnconfirmedValue(PublishedColumn column) {
        ColumnDefault declared = input.publication().findDefault(table, column);
        if (declared == null || !declared.canStoreVariable() || column.missingValue() == null) {
            return false;
        }
        String constant = findDeclaredConstant(column);
        return !declared.isDefined()
                || declared.isVariable()
                || (constant != null && !constant.equals(formatMissingValue(column, column.type())));
    }

    private @Nullable String findDeclaredConstant(PublishedColumn column) {
        ColumnDefault declared = input.publication().findDefault(table, column);
        try {
            return declared == null ? null : formatValue(declared.constantText(), column.type(), column.type());
        } catch (LivemirrorException _) {
            // The source casts some literals that the type's input function rejects.
            return null;
        }
    }

    private boolean mayBeRenamed(PublishedColumn column) {
        if (!mayHaveRename || previous == null) {
            return mayHaveRename;
        }
        ColumnDefault declared = input.publication().findDefault(table, column);
        return declared == null || !declared.excludesRename();
    }

    private boolean isNew(PublishedColumn column) {
        return previous == null || previous.columnIds().getOrDefault(column.number(), 0) == 0;
    }

    /** {@link UnprovenColumns} handles a table that was read in another database. */
    private @Nullable TableMapping findReplacedMapping() {
        int tableId = mirrored.definition.schema().id();
        return input.mappings().values().stream()
                .filter(mapping -> TableReplacement.findCurrentId(mirrored.catalog, mapping.tableId()) == tableId
                        && !mapping.hasDiscardedOid())
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the table has all names of {@code old} in their order, as it has unless a column was dropped, moved or renamed. */
    private boolean keepsColumnNames(PublishedTable old) {
        List<String> oldNames =
                old.columns().stream().map(PublishedColumn::name).toList();
        return table.columns().stream()
                .map(PublishedColumn::name)
                .filter(oldNames::contains)
                .toList()
                .equals(oldNames);
    }

    private static @Nullable String formatValue(@Nullable String text, DataType sourceType, DataType type) {
        if (text == null || type.getStoredType().kind() == TypeKind.TEXT) {
            return text;
        }
        DataType inputType = sourceType.equals(DataType.REAL) ? DataType.REAL : type;
        return TextFormat.formatObject(type, TextFormat.parseObject(inputType, text, ZoneOffset.UTC), ZoneOffset.UTC);
    }
}
