package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ReusedNames;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.relation.Constants;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.AddColumn;
import io.livemirror.sql.ast.DefinitionStatement.AlterColumnType;
import io.livemirror.sql.ast.DefinitionStatement.AlterTable;
import io.livemirror.sql.ast.DefinitionStatement.ColumnDefinition;
import io.livemirror.sql.ast.DefinitionStatement.CreateTable;
import io.livemirror.sql.ast.DefinitionStatement.DropColumn;
import io.livemirror.sql.ast.DefinitionStatement.DropNotNull;
import io.livemirror.sql.ast.DefinitionStatement.RenameColumn;
import io.livemirror.sql.ast.DefinitionStatement.RenameTable;
import io.livemirror.sql.ast.DefinitionStatement.SetDefault;
import io.livemirror.sql.ast.DefinitionStatement.SetReferenceSource;
import io.livemirror.sql.ast.DefinitionStatement.SetShardKey;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceMigration;
import io.livemirror.sql.ast.DefinitionStatement.TableAction;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.binder.ConstantBinder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** CREATE TABLE and ALTER TABLE. */
final class TableStatements {
    /** The source generates the values of a serial column, so the mirror needs only its integer type. */
    private static final Map<String, DataType> SERIAL_TYPES =
            Map.of("smallserial", DataType.SMALLINT, "serial", DataType.INTEGER, "bigserial", DataType.BIGINT);

    private final SearchPath searchPath;
    private final EvaluationContext context;

    TableStatements(SearchPath searchPath, EvaluationContext context) {
        this.searchPath = searchPath;
        this.context = context;
    }

    CatalogChange compileCreate(CreateTable create) {
        if (create.like() != null || create.isDroppedAtCommit()) {
            throw LivemirrorException.createUnsupported("LIKE or ON COMMIT DROP in a mirrored table");
        }
        List<ColumnSchema> columns = create.columns().stream()
                .map(column -> resolveColumn(column, true))
                .toList();
        return new CatalogChange("CREATE TABLE", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            String schemaName = CatalogObjects.resolveCreationSchema(catalog, searchPath, create.name());
            String name = create.name().name();
            if (CatalogObjects.hasRelation(catalog, schemaName, name)) {
                CatalogObjects.reportDuplicate(
                        SqlState.DUPLICATE_TABLE, "relation", name, create.ifNotExists(), notices);
                return;
            }
            TableEditor table =
                    TableEditor.createTable(editor.allocateId(), schemaName, name, columns, create.primaryKey());
            for (int index = 0; index < columns.size(); index++) {
                ColumnDefinition column = create.columns().get(index);
                recordUnroundedDefault(column, columns.get(index), table);
                if (hasComputedDefault(column, columns.get(index).type())) {
                    table.setComputedDefault(column.name());
                }
            }
            table.setShardKey(create.shardKey());
            editor.putTable(table.build());
            Exclusions.resumeTable(editor, table.build().schema());
            reportReusedNames(
                    catalog, editor.getCatalog(), table.build().schema().id(), notices);
        });
    }

    CatalogChange compileAlter(AlterTable alter) {
        return new CatalogChange("ALTER TABLE", (editor, notices) -> {
            Catalog before = editor.getCatalog();
            TableDefinition table = CatalogObjects.findTable(before, searchPath, alter.name());
            if (table == null) {
                CatalogObjects.reportMissing(
                        SqlState.UNDEFINED_TABLE, "relation", alter.name(), alter.ifExists(), notices);
                return;
            }
            TableEditor tableEditor = TableEditor.alterTable(table);
            for (TableAction action : alter.actions()) {
                applyAction(action, tableEditor, editor, notices);
            }
            editor.putTable(tableEditor.build());
            reportReusedNames(before, editor.getCatalog(), table.schema().id(), notices);
            for (TableAction action : alter.actions()) {
                if (action instanceof SetSourceMigration migration) {
                    declareMigration(migration, table.schema().id(), editor);
                }
            }
            Exclusions.recordColumnDrops(
                    editor, table.schema(), tableEditor.build().schema());
            Exclusions.resumeTable(editor, tableEditor.build().schema());
            ViewStatements.requireUnchangedViews(
                    before, editor.getCatalog(), table.schema().id());
        });
    }

    void applyAction(TableAction action, TableEditor table, CatalogEditor editor, Consumer<String> notices) {
        switch (action) {
            case AddColumn add
            when add.ifNotExists() && table.hasColumn(add.column().name()) ->
                CatalogObjects.reportDuplicate(
                        SqlState.DUPLICATE_COLUMN, "column", add.column().name(), true, notices);
            case AddColumn add -> {
                ColumnSchema column = resolveColumn(add.column(), false);
                table.addColumn(column);
                recordUnroundedDefault(add.column(), column, table);
            }
            case DropColumn drop
            when drop.ifExists() && !table.hasColumn(drop.columnName()) ->
                CatalogObjects.reportMissing(SqlState.UNDEFINED_COLUMN, "column", drop.columnName(), true, notices);
            case DropColumn drop -> table.dropColumn(drop.columnName());
            case RenameColumn rename -> table.renameColumn(rename.columnName(), rename.newName());
            case AlterColumnType change -> {
                DataType type = resolveNewType(
                        change, table.getColumn(change.columnName()).type());
                if (type.kind() == TypeKind.NUMERIC) {
                    table.retainDefaultScale(change.columnName());
                }
                table.alterColumnType(change.columnName(), type);
            }
            case DropNotNull drop -> table.dropNotNull(drop.columnName());
            case DefinitionStatement.SetNotNull _, DefinitionStatement.AddKey _ ->
                throw LivemirrorException.createUnsupported("adding a constraint to a mirrored table");
            case SetDefault set -> {
                if (!isComputed(set.value(), table.getColumn(set.columnName()).type())) {
                    throw LivemirrorException.createUnsupported(
                            "setting a constant default, or dropping one, in a mirrored table");
                }
                table.setComputedDefault(set.columnName());
            }
            // It applies to the names that all actions of the statement leave.
            case SetSourceMigration _ -> {}
            case DefinitionStatement.SetRowSecurity set ->
                PolicyStatements.setRowSecurity(editor, table.build().schema().id(), set);
            case SetShardKey set -> table.setShardKey(set.columnNames());
            case DefinitionStatement.SetSharded _ -> {
                RequiredFeatures.requireLevel(editor.getCatalog(), 5, "SET SHARDED");
                table.setSharded();
            }
            case SetReferenceSource set -> {
                if (set.sourceName() != null) {
                    ReferenceSources.requireActiveSource(editor.getCatalog(), set.sourceName());
                }
                table.setReferenceSource(set.sourceName());
            }
            case RenameTable rename -> {
                if (CatalogObjects.hasRelation(
                        editor.getCatalog(), table.build().schema().schemaName(), rename.newName())) {
                    CatalogObjects.reportDuplicate(
                            SqlState.DUPLICATE_TABLE, "relation", rename.newName(), false, notices);
                }
                table.renameTable(rename.newName());
            }
        }
    }

    private static void declareMigration(SetSourceMigration migration, int tableId, CatalogEditor editor) {
        SourceDefinition source = CatalogObjects.getSource(editor.getCatalog(), migration.sourceName());
        if (source.origin() != null) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "source \"" + source.name() + "\" has a connector, which detects its migrations");
        }
        if (migration.sequence() < 1) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "sequence=%d is not positive".formatted(migration.sequence()));
        }
        editor.updateReusedNames(names -> names.withMigration(tableId, source.id(), migration.sequence()));
    }

    private static void reportReusedNames(Catalog before, Catalog after, int tableId, Consumer<String> notices) {
        List<ReusedNames.Entry> previousEntries = ReusedNames.listEntries(before, tableId);
        for (ReusedNames.Entry entry : ReusedNames.listEntries(after, tableId)) {
            if (!previousEntries.contains(entry)) {
                notices.accept(
                        "the name \"" + entry.reuse().name()
                                + "\" is reused, so it is refused from each pushed source until ALTER TABLE ... SET SOURCE ... MIGRATED AT SEQUENCE");
            }
        }
    }

    /** Without COLLATE, a column gets its database's default collation, as in PostgreSQL. */
    private static DataType resolveNewType(AlterColumnType change, DataType previousType) {
        DataType type =
                ConstantBinder.applyCollation(ConstantBinder.resolveType(change.type()), change.collationName());
        Collation previous = previousType.findCollation();
        if (change.collationName() == null && previous != null && previous.isSourceDefault()) {
            return type.withCollation(previous);
        }
        // A connector keeps only a collation that it can distinguish from its source's default.
        return Collation.DEFAULT_NAME.equals(change.collationName()) ? type.withCollation(Collation.CODE_POINT) : type;
    }

    static boolean isSerial(ColumnDefinition column) {
        return SERIAL_TYPES.containsKey(column.type().name());
    }

    ColumnSchema resolveColumn(ColumnDefinition column, boolean isNewTable) {
        DataType serialType = (!isNewTable || column.type().isArray())
                ? null
                : SERIAL_TYPES.get(column.type().name());
        DataType type = serialType != null
                ? serialType
                : ConstantBinder.applyCollation(ConstantBinder.resolveType(column.type()), column.collationName());
        ExpressionNode defaultValue = column.defaultValue();
        String defaultText =
                defaultValue == null ? null : evaluateDefault(column.name(), defaultValue, type, isNewTable);
        return new ColumnSchema(0, column.name(), type, !column.notNull(), defaultText);
    }

    /** PostgreSQL casts the default expression to the current type, so a widened column's default regains its digits. */
    private void recordUnroundedDefault(ColumnDefinition definition, ColumnSchema column, TableEditor table) {
        ExpressionNode node = definition.defaultValue();
        if (node == null || column.defaultText() == null) {
            return;
        }
        // A string is read as the column's type, without its modifiers unless it is an interval.
        boolean isString = node instanceof ExpressionNode.Constant constant
                && constant.kind() == ExpressionNode.ConstantKind.STRING;
        DataType widestType = switch (column.type().kind()) {
            case SMALLINT, INTEGER, BIGINT ->
                Expressions.containsNode(
                                ConstantBinder.bindConstant(node, column.type()),
                                value -> value.type().kind() == TypeKind.NUMERIC
                                        || value.type().kind().isFloatingPoint())
                        ? DataType.NUMERIC
                        : null;
            case REAL -> isString ? null : DataType.DOUBLE;
            case INTERVAL -> isString ? null : DataType.INTERVAL;
            case NUMERIC, TIME, TIMESTAMP, TIMESTAMPTZ -> column.type().removeModifiers();
            default -> null;
        };
        String text = widestType == null ? null : evaluateDefault(column.name(), node, widestType, false);
        if (text != null
                && !TableEditor.isDefaultTooLong(text)
                && (!text.equals(column.defaultText()) || DataType.DOUBLE.equals(widestType))) {
            table.setUnroundedDefault(column.name(), text);
        }
    }

    /**
     * Only the source can evaluate a default such as {@code now()}. A new table accepts it, so that the source's DDL can
     * be pasted. A new column needs the value of the existing rows, so it must be a constant.
     */
    private @Nullable String evaluateDefault(
            String columnName, ExpressionNode node, DataType type, boolean isNewTable) {
        if (isComputed(node, type)) {
            if (isNewTable) {
                return null;
            }
            throw LivemirrorException.createUnsupported(
                    "a function in the default of new column \"" + columnName + "\"");
        }
        return formatValue(node, type);
    }

    @Nullable
    String formatValue(ExpressionNode node, DataType type) {
        Literal value = Constants.evaluateExpression(ConstantBinder.bindConstant(node, type), context);
        if (value.isNull()) {
            return null;
        }
        return new String(
                TextFormat.format(type, Literals.toVector(value, 1), 0, ZoneOffset.UTC), StandardCharsets.UTF_8);
    }

    private static boolean hasComputedDefault(ColumnDefinition column, DataType type) {
        ExpressionNode value = column.defaultValue();
        return value == null ? isSerial(column) : isComputed(value, type);
    }

    private static boolean isComputed(ExpressionNode node, DataType type) {
        return callsFunction(node) || variesByCall(ConstantBinder.bindConstant(node, type));
    }

    /** Finds {@code now()} and its kind also inside CASE, an array or any other construct. */
    private static boolean variesByCall(Expression value) {
        return Expressions.containsNode(
                value,
                node -> node instanceof Expression.Call call
                        && call.arguments().isEmpty()
                        && !ExpressionProperties.isImmutable(call));
    }

    private static boolean callsFunction(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.FunctionCall _, ExpressionNode.ValueKeyword _ -> true;
            // PostgreSQL converts the text of ('now'::text)::date at each insert.
            case ExpressionNode.Cast cast
            when cast.operand() instanceof ExpressionNode.Cast inner
                    && inner.operand() instanceof ExpressionNode.Constant constant
                    && constant.text().matches("(?is).*\\b(now|today|tomorrow|yesterday)\\b.*") ->
                ConstantBinder.resolveType(inner.type()).kind().isString()
                        && !ConstantBinder.resolveType(cast.type()).kind().isString();
            case ExpressionNode.Cast cast -> callsFunction(cast.operand());
            case ExpressionNode.Operator operator ->
                operator.operands().stream().anyMatch(TableStatements::callsFunction);
            default -> false;
        };
    }
}
