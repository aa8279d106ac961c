package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.OpaqueType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.TypeNames;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Locales;
import io.livemirror.execution.function.BitStringFunctions;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.ExpressionNode.ArrayComparison;
import io.livemirror.sql.ast.ExpressionNode.ArrayConstructor;
import io.livemirror.sql.ast.ExpressionNode.Between;
import io.livemirror.sql.ast.ExpressionNode.Case;
import io.livemirror.sql.ast.ExpressionNode.Cast;
import io.livemirror.sql.ast.ExpressionNode.Collate;
import io.livemirror.sql.ast.ExpressionNode.ColumnName;
import io.livemirror.sql.ast.ExpressionNode.Constant;
import io.livemirror.sql.ast.ExpressionNode.FieldSelection;
import io.livemirror.sql.ast.ExpressionNode.FunctionCall;
import io.livemirror.sql.ast.ExpressionNode.InList;
import io.livemirror.sql.ast.ExpressionNode.IsDistinct;
import io.livemirror.sql.ast.ExpressionNode.IsTest;
import io.livemirror.sql.ast.ExpressionNode.Logical;
import io.livemirror.sql.ast.ExpressionNode.NamedArgument;
import io.livemirror.sql.ast.ExpressionNode.Not;
import io.livemirror.sql.ast.ExpressionNode.Operator;
import io.livemirror.sql.ast.ExpressionNode.Parameter;
import io.livemirror.sql.ast.ExpressionNode.Row;
import io.livemirror.sql.ast.ExpressionNode.Slice;
import io.livemirror.sql.ast.ExpressionNode.Star;
import io.livemirror.sql.ast.ExpressionNode.Subquery;
import io.livemirror.sql.ast.ExpressionNode.SubqueryComparison;
import io.livemirror.sql.ast.ExpressionNode.Subscript;
import io.livemirror.sql.ast.ExpressionNode.TestKind;
import io.livemirror.sql.ast.ExpressionNode.ValueKeyword;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the value expressions of one clause. */
record ExpressionBinder(BindingContext context, Scope scope, Clause clause) {

    ExpressionBinder withClause(Clause newClause) {
        return new ExpressionBinder(context, scope, newClause);
    }

    Expression bindExpression(ExpressionNode node) {
        try {
            Expression expression = applyDefaultCollation(bindNode(node));
            context.expressionSizes.checkSize(expression);
            return expression;
        } catch (LivemirrorException exception) {
            throw BindingErrors.addPosition(exception, node.position());
        }
    }

    Expression applyDefaultCollation(Expression expression) {
        return DerivedText.applyDefault(expression, this::findDefaultCollation);
    }

    private @Nullable Collation findDefaultCollation() {
        return DerivedText.findDefault(scope.reads(), context.getLookup());
    }

    List<Expression> bindExpressions(List<ExpressionNode> nodes) {
        List<Expression> expressions = new ArrayList<>();
        for (ExpressionNode node : nodes) {
            expressions.add(bindExpression(node));
        }
        return expressions;
    }

    Expression bindCondition(ExpressionNode node, String constructName) {
        Expression condition = bindExpression(node);
        return BindingErrors.runAtPosition(node.position(), () -> Coercions.coerceToBoolean(condition, constructName));
    }

    /** Binds a filter. Its conjuncts need no guards: their order is not defined, and the plan puts subqueries last. */
    Expression bindFilter(ExpressionNode node, String constructName) {
        if (!(node instanceof Logical logical && logical.isAnd())) {
            return bindCondition(node, constructName);
        }
        List<Expression> conjuncts = new ArrayList<>();
        for (ExpressionNode operand : logical.operands()) {
            conjuncts.add(bindFilter(operand, "AND"));
        }
        return BindingErrors.runAtPosition(node.position(), () -> {
            Expression filter = new Expression.And(conjuncts);
            context.expressionSizes.checkSize(filter);
            return filter;
        });
    }

    private NamedColumn resolveColumn(ColumnName name) {
        NamedColumn column = scope.resolveColumn(name.parts());
        if (!context.openViews.isEmpty()) {
            context.openViews.getLast().currentNames.recordColumnName(name, column);
        }
        return column;
    }

    /** Binds an expression whose value may be a record. */
    NamedColumn bindColumn(ExpressionNode node) {
        return BindingErrors.runAtPosition(node.position(), () -> switch (node) {
            case ColumnName name -> resolveColumn(name);
            case Star star when !star.qualifier().isEmpty() -> scope.resolveRecord(star.qualifier());
            case FunctionCall call
            when ExpressionResolver.isSetReturning(call.name().name()) -> new FunctionBinder(this).bindSetColumn(call);
            default -> NamedColumn.of(ColumnNames.ANONYMOUS, bindExpression(node));
        });
    }

    List<NamedColumn> bindFields(ExpressionNode node) {
        NamedColumn column = bindColumn(node);
        if (column.fields().isEmpty()) {
            column.value().type().refuseIfOpaque("field selection");
            throw BindingErrors.createError(
                    SqlState.WRONG_OBJECT_TYPE,
                    node.position(),
                    "type " + column.value().type().formatName() + " is not composite");
        }
        return column.fields();
    }

    private Expression bindNode(ExpressionNode node) {
        return switch (node) {
            case Constant constant -> bindConstant(constant);
            case ExpressionNode.IntervalConstant interval ->
                ExpressionResolver.resolveInterval(interval.text(), interval.firstField(), interval.lastField());
            case Parameter parameter -> context.parameters.bindParameter(parameter.number() - 1);
            case ColumnName name -> resolveColumn(name).getScalarValue();
            case Operator operator -> bindOperator(operator);
            case Logical logical -> bindLogical(logical);
            case Not not -> new Expression.Not(bindCondition(not.operand(), "NOT"));
            case IsTest test -> bindTest(test);
            case IsDistinct distinct ->
                RowComparisons.compareRows(
                        ComparisonOperator.DISTINCT, bindRow(distinct.left()), bindRow(distinct.right()));
            case Between between -> bindBetween(between);
            case InList inList -> bindInList(inList);
            case ArrayComparison comparison ->
                ExpressionResolver.resolveArrayComparison(
                        comparison.symbol(),
                        bindExpression(comparison.operand()),
                        bindExpression(comparison.array()),
                        comparison.isAll());
            case SubqueryComparison comparison -> new SubqueryBinder(this).bindComparison(comparison);
            case Subquery subquery -> new SubqueryBinder(this).bindSubquery(subquery);
            case Cast cast -> bindCast(cast);
            case ExpressionNode.AssignmentCast cast ->
                // The select list that computes the new row of UPDATE must not change the number or order of rows.
                Coercions.coerceForAssignment(
                        withClause(clause.allowsSets() ? Clause.ofScalar("UPDATE") : clause)
                                .bindExpression(cast.operand()),
                        cast.type());
            case Collate collate -> bindCollate(collate);
            case Case conditional -> new ConditionalBinder(this).bindCase(conditional);
            case ArrayConstructor array -> ExpressionResolver.resolveArray(bindExpressions(array.elements()), null);
            case Subscript subscript -> bindSubscripts(subscript);
            case Slice slice ->
                ExpressionResolver.resolveSlice(
                        bindExpression(slice.operand()),
                        bindBound(slice.lower(), 1),
                        bindBound(slice.upper(), Integer.MAX_VALUE));
            case FieldSelection selection -> bindField(selection);
            case ValueKeyword keyword -> bindKeyword(keyword);
            case FunctionCall call -> new FunctionBinder(this).bindCall(call);
            case Star _, Row _ -> throw LivemirrorException.createUnsupported("a row value outside a comparison");
            case NamedArgument argument ->
                throw LivemirrorException.createUnsupported("the named argument \"" + argument.name() + "\"");
        };
    }

    private static Expression bindConstant(Constant constant) {
        return switch (constant.kind()) {
            case NULL -> Literal.ofNull(DataType.UNKNOWN);
            case BOOLEAN -> Literal.ofBoolean(constant.text().equals("true"));
            case INTEGER, DECIMAL -> ExpressionResolver.resolveNumber(constant.text());
            case STRING -> Literal.ofUnknown(constant.text());
        };
    }

    /** Binds the fields of a row constructor, or any other expression as a row of one field. */
    List<Expression> bindRow(ExpressionNode node) {
        return node instanceof Row row ? bindExpressions(row.fields()) : List.of(bindExpression(node));
    }

    private Expression bindOperator(Operator operator) {
        ExpressionNode left = operator.operands().getFirst();
        if (operator.operands().size() == 1) {
            return ExpressionResolver.resolvePrefixOperator(operator.symbol(), bindExpression(left));
        }
        ExpressionNode right = operator.operands().getLast();
        ComparisonOperator comparison = ComparisonOperator.findBySymbol(operator.symbol());
        if (comparison != null && left instanceof Row && right instanceof Row) {
            return RowComparisons.compareRows(comparison, bindRow(left), bindRow(right));
        }
        return ExpressionResolver.resolveOperator(operator.symbol(), bindExpression(left), bindExpression(right));
    }

    private Expression bindLogical(Logical logical) {
        GuardedOperands operands =
                new GuardedOperands(this, operand -> logical.isAnd() ? new Expression.Not(operand) : operand);
        for (int index = 0; index < logical.operands().size(); index++) {
            int earlierCount = index;
            Clause operandClause = index == 0
                    ? clause
                    : clause.addLogicalGuard(logical, () -> operands.listContinuations(earlierCount));
            operands.addOperand(withClause(operandClause)
                    .bindCondition(logical.operands().get(index), logical.isAnd() ? "AND" : "OR"));
        }
        return logical.isAnd() ? new Expression.And(operands.getOperands()) : new Expression.Or(operands.getOperands());
    }

    private Expression bindTest(IsTest test) {
        UnaryOperator<Expression> negator = value -> test.negated() ? new Expression.Not(value) : value;
        if (test.kind() == TestKind.NULL) {
            List<Expression> fields = test.operand() instanceof Row
                    ? bindRow(test.operand())
                    : getFieldValues(bindColumn(test.operand()));
            if (!(test.operand() instanceof Row)
                    && fields.size() == 1
                    && fields.getFirst().type().details() instanceof OpaqueType opaque
                    && opaque.composite()) {
                return RecordArguments.createNullTest(fields.getFirst(), test.negated());
            }
            return Expressions.combineConjuncts(fields.stream()
                    .map(field -> negator.apply(
                            new Expression.IsNull(field instanceof Literal ? Coercions.resolveUnknown(field) : field)))
                    .toList());
        }
        Expression operand = bindCondition(test.operand(), "IS " + (test.negated() ? "NOT " : "") + test.kind());
        return negator.apply(
                test.kind() == TestKind.UNKNOWN
                        ? new Expression.IsNull(operand)
                        : new Expression.Coalesce(
                                List.of(
                                        test.kind() == TestKind.TRUE ? operand : new Expression.Not(operand),
                                        Literal.FALSE),
                                DataType.BOOLEAN));
    }

    private static List<Expression> getFieldValues(NamedColumn column) {
        return column.fields().isEmpty() ? List.of(column.value()) : NamedColumn.getValues(column.fields());
    }

    private Expression bindBetween(Between between) {
        List<Expression> operand = bindRow(between.operand());
        List<Expression> lower = bindRow(between.lower());
        // A parameter gets its type from this comparison, before any use in the upper bound.
        Expression lowerTest = compareWithBound(ComparisonOperator.GREATER_OR_EQUAL, operand, lower);
        List<Expression> upper = bindRow(between.upper());
        Expression range = new Expression.And(
                List.of(lowerTest, compareWithBound(ComparisonOperator.LESS_OR_EQUAL, operand, upper)));
        return between.symmetric() ? new Expression.Or(List.of(range, createRangeTest(operand, upper, lower))) : range;
    }

    private Expression createRangeTest(List<Expression> operand, List<Expression> minimum, List<Expression> maximum) {
        return new Expression.And(List.of(
                compareWithBound(ComparisonOperator.GREATER_OR_EQUAL, operand, minimum),
                compareWithBound(ComparisonOperator.LESS_OR_EQUAL, operand, maximum)));
    }

    private Expression compareWithBound(ComparisonOperator operator, List<Expression> operand, List<Expression> bound) {
        return RowComparisons.compareRows(
                operator, context.parameters.applyTypes(operand), context.parameters.applyTypes(bound));
    }

    private Expression bindInList(InList inList) {
        if (!(inList.operand() instanceof Row)) {
            return ExpressionResolver.resolveInList(bindExpression(inList.operand()), bindExpressions(inList.values()));
        }
        List<Expression> operand = bindRow(inList.operand());
        return new Expression.Or(inList.values().stream()
                .map(value -> RowComparisons.compareRows(ComparisonOperator.EQUAL, operand, bindRow(value)))
                .toList());
    }

    private Expression bindCast(Cast cast) {
        DataType type = ConstantBinder.resolveType(cast.type(), context.getLookup()::findSourceType);
        if (cast.operand() instanceof ArrayConstructor array && type.kind() == TypeKind.ARRAY) {
            return ExpressionResolver.resolveArray(bindExpressions(array.elements()), type.getElementType());
        }
        if (cast.operand() instanceof Cast bits
                && bits.type().name().equals("bit")
                && !bits.type().isArray()
                && bits.type().modifiers().size() == 1) {
            return BitStringFunctions.resolveCast(
                    bindExpression(bits.operand()), bits.type().modifiers().getFirst(), type);
        }
        Expression operand = bindExpression(cast.operand());
        // PostgreSQL reports an invalid literal at the literal, and an impossible cast at the cast.
        return BindingErrors.runAtPosition(
                operand.type().kind() == TypeKind.UNKNOWN ? cast.operand().position() : cast.position(),
                () -> Coercions.castExplicitly(
                        operand, type.withCollation(operand.type().findCollation())));
    }

    private Expression bindCollate(Collate collate) {
        Expression operand = bindExpression(collate.operand());
        Collation own = operand.type().findCollation();
        if (own != null && own.name().equals(collate.collation())) {
            // The name can be that of a source's collation, or its database's default.
            return operand;
        }
        Collation collation = ConstantBinder.applyCollation(operand.type(), collate.collation())
                .findCollation();
        if (collate.collation().equals(Collation.DEFAULT_NAME)) {
            Collation sourceDefault = findDefaultCollation();
            collation = sourceDefault != null ? sourceDefault : collation;
        }
        return Locales.applyCollation(
                operand instanceof Literal || Coercions.findUntypedParameter(operand) != null
                        ? operand
                        : Coercions.resolveUnknown(operand),
                collation);
    }

    /** Consecutive subscripts select one element of an array, or descend through a jsonb value. */
    private Expression bindSubscripts(Subscript last) {
        List<ExpressionNode> indexNodes = new ArrayList<>();
        ExpressionNode operand = last;
        for (boolean isInChain = true; isInChain && operand instanceof Subscript subscript; ) {
            isInChain = subscript.followsSubscript();
            indexNodes.addFirst(subscript.index());
            operand = subscript.operand();
        }
        Expression value = bindExpression(operand);
        List<Expression> indexes = bindExpressions(indexNodes);
        if (value.type().kind() == TypeKind.ARRAY && indexes.size() > 1) {
            return ExpressionResolver.resolveSubscripts(value, indexes);
        }
        for (Expression index : indexes) {
            value = ExpressionResolver.resolveSubscript(value, index);
            context.expressionSizes.checkSize(value);
        }
        return value;
    }

    private Expression bindBound(@Nullable ExpressionNode node, int defaultIndex) {
        return node == null ? Literal.ofLong(DataType.INTEGER, defaultIndex) : bindExpression(node);
    }

    private Expression bindField(FieldSelection selection) {
        if (selection.fieldName() == null) {
            throw LivemirrorException.createUnsupported("row expansion with \"*\" outside the select list");
        }
        NamedColumn field = Scope.findColumn(bindFields(selection.operand()), selection.fieldName());
        if (field == null) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_COLUMN,
                    "could not identify column \"" + selection.fieldName() + "\" in record data type");
        }
        return field.getScalarValue();
    }

    private static Expression bindKeyword(ValueKeyword keyword) {
        String functionName = switch (keyword.keyword()) {
            case "current_timestamp" -> "now";
            case "user", "current_role" -> "current_user";
            case "current_catalog" -> "current_database";
            case "current_time" ->
                throw LivemirrorException.createUnsupported("CURRENT_TIME, whose type is time with time zone,");
            default -> keyword.keyword();
        };
        Expression value = ExpressionResolver.resolveFunction(functionName, List.of());
        return keyword.precision() < 0
                ? value
                : Coercions.castExplicitly(
                        value,
                        TypeNames.resolveType(value.type().kind().getCatalogName(), List.of(keyword.precision())));
    }
}
