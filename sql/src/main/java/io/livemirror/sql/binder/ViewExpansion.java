package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.parser.Identifiers;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationLookup;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One expansion of a view, in which its names and constants mean what its {@link ViewBinding} has recorded. */
public final class ViewExpansion {
    /** Begins the name of a {@link DroppedColumn} in its scan. */
    public static final String DROPPED_COLUMN_PREFIX = "........dropped.";

    private static final Set<String> BIT_FUNCTION_NAMES = Set.of("to_hex", "to_oct", "to_bin", "<<", ">>");

    final CurrentNames currentNames = new CurrentNames();
    /** The index in {@link BindingContext#reads} of the first relation that the view's text names. */
    final int firstReadIndex;

    private final BindingContext context;
    private final Relation.View view;

    /** What has happened to each column whose new type would change the meaning of an expression. */
    private final Map<Expression, String> retypedColumns = new HashMap<>();

    private final Set<EnumType> checkedEnums = new HashSet<>();

    /** An integer column whose width has changed. */
    private @Nullable String resizedColumnName;

    private boolean usesRecordedTypes;

    /** A column that has been dropped. It stays in its scan, so that only a plan that needs its values fails. */
    public record DroppedColumn(int tableId, int columnId, String viewName, String problem) {
        public LivemirrorException createError() {
            return createOutdatedError(problem + " (in view \"" + viewName + "\")");
        }
    }

    ViewExpansion(BindingContext context, Relation.View view) {
        this.context = context;
        this.view = view;
        firstReadIndex = context.reads.size();
    }

    public static LivemirrorException createOutdatedError(String problem) {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the view must be defined again with CREATE OR REPLACE VIEW, because " + problem);
    }

    Relation.View getView() {
        return view;
    }

    ViewBinding.@Nullable Reference findReference(QualifiedName name) {
        return view.binding() == null ? null : view.binding().findReference(name.schemaName(), name.name());
    }

    /** Returns {@code table} with the columns of {@code reference} that it no longer has. */
    Relation.MirroredTable addDroppedColumns(Relation.MirroredTable table, ViewBinding.Reference reference) {
        TableSchema schema = table.schema();
        List<ColumnSchema> columns = new ArrayList<>(schema.columns());
        for (ViewBinding.Column column : reference.columns()) {
            int columnId = getScannedId(column);
            if (schema.findColumnIndex(columnId) < 0) {
                DataType type = Objects.requireNonNullElse(column.type(), DataType.TEXT);
                columns.add(new ColumnSchema(columnId, DROPPED_COLUMN_PREFIX + columnId, type, true, null));
                context.droppedColumns.add(new DroppedColumn(
                        schema.id(),
                        columnId,
                        view.name(),
                        describeColumn(reference, column)
                                + (column.sourceTargets().isEmpty()
                                        ? " has been dropped"
                                        : " has a new name on only some shards; or retry when all have migrated")));
            }
        }
        return new Relation.MirroredTable(
                new TableSchema(
                        schema.id(),
                        schema.version(),
                        schema.schemaName(),
                        schema.name(),
                        columns,
                        schema.keyColumnIds()),
                table.shardKeyColumnIds(),
                table.referenceSourceName(),
                table.isWritable());
    }

    /** Returns an id that no table has if no single column has the values of {@code column}. */
    private static int getScannedId(ViewBinding.Column column) {
        return column.id() != 0 && column.sourceTargets().isEmpty() ? column.id() : Integer.MAX_VALUE - column.index();
    }

    /** Returns the columns of {@code relation} with their recorded names and positions. No name refers to an unused one. */
    List<NamedColumn> restoreColumns(
            QualifiedName name, Relation relation, List<NamedColumn> current, ViewBinding.Reference reference) {
        currentNames.recordRelationName(name, relation);
        List<NamedColumn> columns = new ArrayList<>();
        for (int index = 0; index < reference.columnCount(); index++) {
            columns.add(NamedColumn.of("\0" + context.allocator.allocateId(), Literal.ofNull(DataType.TEXT)));
        }
        for (ViewBinding.Column recorded : reference.columns()) {
            NamedColumn column = relation instanceof Relation.MirroredTable table
                    ? current.get(table.schema().findColumnIndex(getScannedId(recorded)))
                    : Scope.findColumn(current, recorded.name());
            if (column == null) {
                throw createOutdatedError(describeColumn(reference, recorded) + " has been dropped");
            }
            DataType type = column.value().type();
            if (recorded.type() != null && !hasSameOperators(recorded.type(), type)) {
                retypedColumns.put(
                        column.value(),
                        "%s has changed its type from %s to %s"
                                .formatted(
                                        describeColumn(reference, recorded),
                                        recorded.type().formatName(),
                                        type.formatName()));
            } else if (recorded.type() != null) {
                column = restoreType(column, recorded.type());
            }
            currentNames.addColumn(name, relation, recorded.name(), column);
            columns.set(recorded.index(), column.withName(recorded.name()));
        }
        current.stream().filter(NamedColumn::isHidden).forEach(columns::add);
        return columns;
    }

    /** A change of a column's length resets its collation. The view keeps the one that it has recorded. */
    private NamedColumn restoreType(NamedColumn column, DataType recordedType) {
        DataType type = column.value().type();
        boolean isResized = type.getScalarKind().isInteger() && type.getScalarKind() != recordedType.getScalarKind();
        if (isResized) {
            resizedColumnName = column.name();
        }
        DataType restored =
                isResized && usesRecordedTypes ? recordedType : type.withCollation(recordedType.findCollation());
        return restored.equals(type)
                ? column
                : new NamedColumn(
                        column.name(),
                        Coercions.castExplicitly(column.value(), restored),
                        column.fields(),
                        column.isHidden(),
                        column.readRecorder());
    }

    BoundQuery bindQuery() {
        // A scalar subquery moves to the statement's outermost level.
        List<BindingContext.InitialQuery> outermostQueries = context.getOutermostQueries();
        int previousCount = outermostQueries.size();
        BoundQuery query = bindText();
        if (view.binding() == null) {
            return query;
        }
        if (resizedColumnName != null
                && context.openViews.stream().noneMatch(open -> open.usesRecordedTypes)
                && !listWidthDependentCalls(true).equals(listWidthDependentCalls(false))) {
            throw createOutdatedError(
                    "column \"" + resizedColumnName + "\" has an integer type that changes a result of the view");
        }
        return query.withPlan(restorePlan(query.plan(), previousCount));
    }

    /** Applies {@link #restoreMeaning} to {@code plan}, and to the outermost initial queries after the first {@code previousCount}. */
    LogicalNode restorePlan(LogicalNode plan, int previousCount) {
        List<BindingContext.InitialQuery> outermostQueries = context.getOutermostQueries();
        outermostQueries
                .subList(previousCount, outermostQueries.size())
                .replaceAll(initial -> new BindingContext.InitialQuery(
                        (BindReference) OperatorRewriter.mapExpressions(initial.operator(), this::restoreMeaning),
                        initial.plan().rewriteExpressions(this::restoreMeaning)));
        return plan.rewriteExpressions(this::restoreMeaning);
    }

    private BoundQuery bindText() {
        return Coercions.runWithLabelMapper(
                this::restoreLabel,
                () -> new QueryBinder(context)
                        .bindQuery(SqlParser.parseSelect(view.queryText()).query(), Scope.EMPTY));
    }

    /** Returns the overloads that an integer's width can select. For example, {@code sum(x) / 2} truncates unless x is a bigint. */
    private List<String> listWidthDependentCalls(boolean restoresTypes) {
        List<BindingContext.InitialQuery> outermostQueries = context.getOutermostQueries();
        int previousCount = outermostQueries.size();
        usesRecordedTypes = restoresTypes;
        List<Expression> expressions = new ArrayList<>(bindText().plan().listExpressions());
        usesRecordedTypes = false;
        while (outermostQueries.size() > previousCount) {
            expressions.addAll(outermostQueries.removeLast().plan().listExpressions());
        }
        List<String> signatures = new ArrayList<>();
        for (Expression expression : expressions) {
            Expressions.visitNodes(expression, node -> {
                if (node instanceof Expression.Call call) {
                    TypeKind kind = call.type().kind();
                    if (BIT_FUNCTION_NAMES.contains(call.name())) {
                        signatures.add(
                                call.name() + call.arguments().getFirst().type().kind());
                    } else if (kind.isFloatingPoint()
                            || (kind.isInteger() && call.name().equals("/"))) {
                        signatures.add(call.name());
                    }
                }
            });
        }
        return signatures.stream().sorted().toList();
    }

    /** Resolves the regclass, date and time constants as of the view's creation, and fails for an operand whose type has changed. */
    Expression restoreMeaning(Expression expression) {
        ViewBinding binding = Objects.requireNonNull(view.binding());
        return Expressions.rewriteBottomUp(expression, node -> {
            String problem = node instanceof Expression.ColumnReference ? retypedColumns.get(node) : null;
            if (problem != null) {
                throw createOutdatedError(problem);
            }
            QualifiedName name = findRelationConstant(node);
            Relation relation = name == null || findReference(name) == null
                    ? null
                    : context.getLookup().findRelation(name.schemaName(), name.name());
            if (relation != null) {
                return Coercions.castExplicitly(
                        Literal.ofUnknown(PostgresNames.quoteIdentifier(relation.schemaName()) + "."
                                + PostgresNames.quoteIdentifier(relation.name())),
                        node.type());
            }
            return node instanceof Expression.Cast cast
                            && cast.operand() instanceof Literal literal
                            && literal.type().kind() == TypeKind.UNKNOWN
                            && cast.type().getScalarKind().getCategory() == 'D'
                    ? foldTimeConstant(cast, binding)
                    : node;
        });
    }

    /** Without a recorded time zone, a constant is known only if every time zone and creation time give it the same value. */
    private static Expression foldTimeConstant(Expression.Cast cast, ViewBinding binding) {
        if (binding.timeZoneId() != null) {
            return ConstantFolder.fold(
                    cast, new CreationContext(ZoneId.of(binding.timeZoneId()), binding.createdMicros()));
        }
        Expression value = ConstantFolder.fold(cast, new CreationContext(ZoneOffset.UTC, 0));
        if (!value.equals(
                ConstantFolder.fold(cast, new CreationContext(ZoneOffset.ofHours(1), TimeUnit.DAYS.toMicros(1))))) {
            throw createOutdatedError(
                    "a constant of type %s depends on the time zone or the time of its creation, which releases before 0.4.0 did not record"
                            .formatted(cast.type().formatName()));
        }
        return value;
    }

    /** Returns the current label of the enum constant {@code text}. */
    String restoreLabel(DataType constantType, String text) {
        if (view.binding() == null || !(constantType.details() instanceof EnumType type)) {
            return text;
        }
        if (!checkedEnums.contains(type)) {
            context.getLookup().requireKnownEnum(type);
            checkedEnums.add(type);
        }
        boolean isArray = constantType.kind() == TypeKind.ARRAY;
        for (RenamedLabel rename : view.binding().renamedLabels()) {
            boolean isElement = isArray
                    && Pattern.compile(
                                    "[{,\"\\s]" + Pattern.quote(rename.label().replace("\\", "")) + "[},\"\\s]")
                            .matcher(text.replace("\\", ""))
                            .find();
            if (rename.matchesConstant(RenamedLabel.formatTypeName(type), isElement ? rename.label() : text)) {
                if (isArray || rename.currentLabel() == null) {
                    throw createOutdatedError("the value \"%s\" of enum %s has a new label%s"
                            .formatted(
                                    rename.label(),
                                    type.sqlName(),
                                    isArray ? "" : " on only some shards; or retry when all have migrated"));
                }
                return rename.currentLabel();
            }
        }
        return text;
    }

    /** Returns the names in the regclass constants of {@code query}. */
    public static List<QualifiedName> listRelationConstants(Query query, RelationLookup lookup) {
        List<QualifiedName> names = new ArrayList<>();
        for (Expression expression : StatementBinder.bindStatement(query, List.of(), lookup)
                .query()
                .plan()
                .listExpressions()) {
            Expressions.visitNodes(
                    expression,
                    node -> Optional.ofNullable(findRelationConstant(node)).ifPresent(names::add));
        }
        return names;
    }

    private static @Nullable QualifiedName findRelationConstant(Expression node) {
        if (node instanceof Expression.Cast cast
                && cast.type().kind() == TypeKind.REGCLASS
                && cast.operand() instanceof Literal literal
                && literal.type().kind() == TypeKind.UNKNOWN
                && Literals.toObject(literal) instanceof String text
                && !text.matches("\\d+|-")) {
            List<String> parts = Identifiers.parseName(text, true);
            return new QualifiedName(parts.size() > 1 ? parts.get(parts.size() - 2) : null, parts.getLast(), 0);
        }
        return null;
    }

    /** Returns whether the types differ only in their range, so that equal values give equal results. */
    private static boolean hasSameOperators(DataType recorded, DataType current) {
        TypeKind from = recorded.getScalarKind();
        TypeKind to = current.getScalarKind();
        Set<TypeKind> textKinds = Set.of(TypeKind.TEXT, TypeKind.VARCHAR);
        return (recorded.kind() == TypeKind.ARRAY) == (current.kind() == TypeKind.ARRAY)
                && (from == to
                        || (from.isInteger() && to.isInteger())
                        || (from.isFloatingPoint() && to.isFloatingPoint())
                        || (textKinds.contains(from) && textKinds.contains(to)));
    }

    private static String describeColumn(ViewBinding.Reference reference, ViewBinding.Column column) {
        return "column \"%s\" of \"%s\"".formatted(column.name(), reference.name());
    }

    private record CreationContext(ZoneId timeZone, long createdMicros) implements EvaluationContext {
        @Override
        public ZoneId getTimeZone() {
            return timeZone;
        }

        @Override
        public long getTransactionTimestampMicros() {
            return createdMicros;
        }
    }
}
