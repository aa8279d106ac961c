package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.IntervalParser;
import io.livemirror.core.type.NumberText;
import io.livemirror.core.type.TimeUnit;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.TypeNames;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.execution.expression.Expression.ArrayComparison;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.Case;
import io.livemirror.execution.expression.Expression.Coalesce;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.IsNull;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.Expression.When;
import io.livemirror.execution.function.FunctionRegistry;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds typed expressions for the binder, with PostgreSQL's overloads, result types and error codes. */
public final class ExpressionResolver {
    /** The types whose name, called as a function of one argument, is a cast. */
    private static final Set<String> CAST_FUNCTIONS = Set.of(
            "bool",
            "int2",
            "int4",
            "int8",
            "float4",
            "float8",
            "text",
            "name",
            "oid",
            "date",
            "timestamptz",
            "inet",
            "cidr",
            "citext",
            "regclass");

    /** For an untyped parameter, PostgreSQL takes these names for functions of another type. */
    private static final Map<String, TypeKind> CAST_PARAMETER_KINDS = Map.of(
            "date", TypeKind.TIMESTAMPTZ, "oid", TypeKind.BIGINT, "regclass", TypeKind.TEXT, "cidr", TypeKind.INET);

    private ExpressionResolver() {}

    /** Returns an unquoted number as the first of integer, bigint and numeric that holds it. */
    public static Literal resolveNumber(String text) {
        BigInteger integer = NumberText.findInteger(text);
        if (integer == null || integer.bitLength() >= Long.SIZE) {
            return Literals.fromObject(DataType.NUMERIC, NumberText.parseNumeric(text));
        }
        return Literal.ofLong(
                integer.bitLength() < Integer.SIZE ? DataType.INTEGER : DataType.BIGINT, integer.longValue());
    }

    /** Returns {@code INTERVAL 'text' firstField TO lastField}. For a single field, both names are the same. */
    public static Expression resolveInterval(String text, String firstField, String lastField) {
        TimeUnit first = Objects.requireNonNull(TimeUnit.findByName(firstField), firstField);
        TimeUnit last = Objects.requireNonNull(TimeUnit.findByName(lastField), lastField);
        return Literals.fromObject(DataType.INTERVAL, IntervalParser.parse(text, first, last));
    }

    public static Expression resolveOperator(String operator, Expression left, Expression right) {
        ComparisonOperator comparison = ComparisonOperator.findBySymbol(operator);
        return comparison != null
                ? resolveComparison(comparison, left, right)
                : CallResolver.resolveCall(operator, List.of(left, right));
    }

    public static Expression resolvePrefixOperator(String operator, Expression operand) {
        return CallResolver.resolveCall(operator, List.of(operand));
    }

    public static Expression resolveComparison(ComparisonOperator operator, Expression left, Expression right) {
        boolean isDistinctTest = !operator.isStrict();
        Literal untypedNull = Literal.ofNull(DataType.UNKNOWN);
        if (isDistinctTest && (left.equals(untypedNull) || right.equals(untypedNull))) {
            Expression isNull = new IsNull(left.equals(untypedNull) ? right : left);
            return operator == ComparisonOperator.DISTINCT ? new Not(isNull) : isNull;
        }
        return ComparisonResolver.resolveComparison(operator, left, right);
    }

    public static Expression resolveFunction(String name, List<Expression> arguments) {
        if (name.equals("coalesce") || name.equals("greatest") || name.equals("least")) {
            DataType type = Coercions.findCommonType(
                    name.toUpperCase(Locale.ROOT), CallResolver.getTypes(arguments), arguments);
            if (!name.equals("coalesce")) {
                type.refuseIfOpaque("function " + name);
            }
            List<Expression> operands = coerceAll(arguments, type);
            return name.equals("coalesce") ? new Coalesce(operands, type) : new Call(name, operands, type);
        }
        if (name.equals("nullif") && arguments.size() == 2) {
            return resolveNullIf(arguments.getFirst(), arguments.getLast());
        }
        if (arguments.size() == 1) {
            Expression argument = arguments.getFirst();
            if (CAST_FUNCTIONS.contains(name)) {
                if (argument instanceof Expression.Parameter
                        && argument.type().kind() == TypeKind.UNKNOWN
                        && CAST_PARAMETER_KINDS.containsKey(name)) {
                    argument = Coercions.coerceImplicitly(argument, DataType.of(CAST_PARAMETER_KINDS.get(name)));
                }
                return Coercions.castExplicitly(
                        argument,
                        TypeNames.resolveType(name, List.of())
                                .withCollation(argument.type().findCollation()));
            }
            if (name.equals("age")) {
                Expression today = CallResolver.resolveCall("current_date", List.of());
                return CallResolver.resolveCall(
                        name,
                        List.of(
                                argument.type().kind() == TypeKind.TIMESTAMP
                                        ? Coercions.coerceImplicitly(today, DataType.TIMESTAMP)
                                        : today,
                                argument));
            }
            if (name.equals("pg_typeof") && argument instanceof Literal) {
                return new Call(name, arguments, DataType.of(TypeKind.REGTYPE));
            }
        }
        return CallResolver.resolveCall(name, arguments);
    }

    /** The result has the type that the equality operator gives its first operand. */
    private static Expression resolveNullIf(Expression value, Expression other) {
        List<DataType> parameterTypes = ComparisonResolver.resolveParameterTypes("=", value, other);
        boolean keepsType = value.type().removeModifiers().equals(parameterTypes.getFirst());
        Expression result = keepsType ? value : Coercions.coerceImplicitly(value, parameterTypes.getFirst());
        return new Call(
                "nullif", List.of(result, Coercions.coerceArgument(other, parameterTypes.getLast())), result.type());
    }

    public static boolean isSetReturning(String name) {
        return FunctionRegistry.getOverloads(name).stream().anyMatch(overload -> overload.rowGenerator() != null);
    }

    /** Returns {@code type}, or fails if its values have no order. */
    public static DataType checkComparable(DataType type) {
        type.refuseIfOpaque("sorting, grouping or comparison");
        if (!ValueOrder.isComparable(type)) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_FUNCTION,
                    "could not identify a comparison function for type " + type.formatName());
        }
        return type;
    }

    public static Expression resolveCase(List<When> branches, @Nullable Expression otherwise) {
        Expression defaultResult = otherwise == null ? Literal.ofNull(DataType.UNKNOWN) : otherwise;
        List<Expression> conditions = branches.stream()
                .map(branch -> Coercions.coerceToBoolean(branch.condition(), "CASE/WHEN"))
                .toList();
        // PostgreSQL considers the ELSE result first.
        DataType type = Coercions.findCommonType(
                "CASE",
                Stream.concat(Stream.of(defaultResult), branches.stream().map(When::result))
                        .map(Expression::type)
                        .toList());
        List<When> coerced = IntStream.range(0, branches.size())
                .mapToObj(index -> new When(
                        conditions.get(index),
                        Coercions.coerceImplicitly(branches.get(index).result(), type)))
                .toList();
        return new Case(coerced, Coercions.coerceImplicitly(defaultResult, type), type);
    }

    /** Two or more values without columns are first coerced to a type in common with the operand, if there is one. */
    public static Expression resolveInList(Expression operand, List<Expression> values) {
        List<Expression> constants = values.stream()
                .filter(value -> Expressions.findColumns(value).isEmpty())
                .toList();
        DataType common = constants.size() < 2
                ? null
                : Coercions.findCompatibleType(Stream.concat(Stream.of(operand), constants.stream())
                        .map(Expression::type)
                        .toList());
        List<Expression> alternatives = new ArrayList<>();
        if (common == null) {
            addEqualityTests(operand, values, alternatives);
        } else {
            // As in PostgreSQL, the constants are tested first, and so guard the other values.
            addEqualityTests(
                    operand,
                    constants.stream()
                            .map(value -> Coercions.coerceImplicitly(value, common))
                            .toList(),
                    alternatives);
            addEqualityTests(
                    operand,
                    values.stream()
                            .filter(value -> !Expressions.findColumns(value).isEmpty())
                            .toList(),
                    alternatives);
        }
        return alternatives.size() == 1 ? alternatives.getFirst() : new Or(alternatives);
    }

    /** Adds one test for each form to which {@code values} coerce {@code operand}. */
    private static void addEqualityTests(Expression operand, List<Expression> values, List<Expression> tests) {
        Map<Expression, List<Expression>> valuesByOperand = new LinkedHashMap<>();
        for (Expression value : values) {
            Comparison comparison = ComparisonResolver.resolveComparison(ComparisonOperator.EQUAL, operand, value);
            valuesByOperand
                    .computeIfAbsent(comparison.left(), _ -> new ArrayList<>())
                    .add(comparison.right());
        }
        valuesByOperand.forEach((left, group) -> tests.add(
                group.size() == 1
                        ? new Comparison(ComparisonOperator.EQUAL, left, group.getFirst())
                        : new InList(left, group)));
    }

    public static Expression resolveArrayComparison(
            String operator, Expression operand, Expression array, boolean all) {
        array.type().refuseIfOpaque("ANY or ALL");
        Expression typedArray = array;
        if (array.type().kind() == TypeKind.UNKNOWN) {
            List<Expression> operands =
                    Expressions.getChildren(resolveOperator(operator, operand, Literal.ofNull(DataType.UNKNOWN)));
            typedArray = Coercions.coerceImplicitly(
                    array,
                    DataType.ofArray(
                            hasOwnOverload(operator, operand.type())
                                    ? DataType.of(operand.type().kind())
                                    : operands.getLast().type().removeModifiers()));
        }
        if (typedArray.type().kind() != TypeKind.ARRAY) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        Expression element = new ColumnReference(1, typedArray.type().getElementType());
        Expression typedOperand = operand;
        if (operand.type().kind() == TypeKind.UNKNOWN) {
            typedOperand = Coercions.coerceImplicitly(
                    operand,
                    hasOwnOverload(operator, element.type())
                            ? DataType.of(element.type().kind())
                            : Expressions.getChildren(
                                            resolveOperator(operator, Literal.ofNull(DataType.UNKNOWN), element))
                                    .getFirst()
                                    .type());
        }
        Expression predicate = resolveOperator(operator, new ColumnReference(0, typedOperand.type()), element);
        if (predicate.type().kind() != TypeKind.BOOLEAN) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
        }
        return new ArrayComparison(typedOperand, typedArray, predicate, all);
    }

    /** Returns {@code ARRAY[elements]}, with the {@code elementType} of an enclosing cast if there is one. */
    public static Expression resolveArray(List<Expression> elements, @Nullable DataType elementType) {
        if (elementType == null && elements.isEmpty()) {
            throw new LivemirrorException(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        if (elements.stream().anyMatch(element -> element.type().kind() == TypeKind.ARRAY)) {
            throw LivemirrorException.createUnsupported("a multidimensional array");
        }
        DataType type =
                elementType != null ? elementType : Coercions.findCommonType("ARRAY", CallResolver.getTypes(elements));
        if (elements.isEmpty()) {
            return Literals.fromObject(DataType.ofArray(type), List.of());
        }
        return new Call(
                "array",
                elements.stream()
                        .map(element -> Coercions.castExplicitly(element, type))
                        .toList(),
                DataType.ofArray(type));
    }

    /** Returns whether {@code operator} takes two values of {@code type}, although its definition converts them to text. */
    private static boolean hasOwnOverload(String operator, DataType type) {
        return (type.kind() == TypeKind.CITEXT && operator.matches("!?~~?\\*?"))
                || (type.kind() == TypeKind.CHAR && ComparisonOperator.findBySymbol(operator) != null);
    }

    public static Expression resolveSubscript(Expression array, Expression index) {
        if (array.type().kind() == TypeKind.JSONB) {
            if (!Coercions.canCoerceImplicitly(index.type(), DataType.INTEGER)
                    && !Coercions.canCoerceImplicitly(index.type(), DataType.TEXT)) {
                throw new LivemirrorException(
                        SqlState.DATATYPE_MISMATCH,
                        "a jsonb subscript must be integer or text, not "
                                + index.type().formatName());
            }
            return resolveOperator("#>", array, resolveArray(List.of(index), DataType.TEXT));
        }
        return resolveSubscripts(array, List.of(index));
    }

    /** Returns {@code array[i][j]...}, with one of {@code indexes} for each dimension. */
    public static Expression resolveSubscripts(Expression array, List<Expression> indexes) {
        List<Expression> arguments = coerceSubscripts(array, indexes.toArray(Expression[]::new));
        return new Call("array_element", arguments, array.type().getElementType());
    }

    public static Expression resolveSlice(Expression array, Expression lower, Expression upper) {
        return new Call("array_slice", coerceSubscripts(array, lower, upper), array.type());
    }

    /** Returns the array followed by its subscripts as integers. */
    private static List<Expression> coerceSubscripts(Expression array, Expression... subscripts) {
        array.type().refuseIfOpaque("a subscript");
        if (array.type().kind() != TypeKind.ARRAY) {
            throw new LivemirrorException(
                    SqlState.DATATYPE_MISMATCH,
                    "cannot subscript type " + array.type().formatName() + " because it does not support subscripting");
        }
        return Stream.concat(
                        Stream.of(array),
                        Arrays.stream(subscripts)
                                .map(subscript -> Coercions.coerceForAssignment(subscript, DataType.INTEGER)))
                .toList();
    }

    private static List<Expression> coerceAll(List<Expression> expressions, DataType type) {
        return expressions.stream()
                .map(expression -> Coercions.coerceImplicitly(expression, type))
                .toList();
    }
}
