package io.livemirror.sql.parser;

import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.ExpressionNode.ArrayComparison;
import io.livemirror.sql.ast.ExpressionNode.Between;
import io.livemirror.sql.ast.ExpressionNode.Collate;
import io.livemirror.sql.ast.ExpressionNode.Constant;
import io.livemirror.sql.ast.ExpressionNode.ConstantKind;
import io.livemirror.sql.ast.ExpressionNode.FunctionCall;
import io.livemirror.sql.ast.ExpressionNode.InList;
import io.livemirror.sql.ast.ExpressionNode.IsDistinct;
import io.livemirror.sql.ast.ExpressionNode.IsTest;
import io.livemirror.sql.ast.ExpressionNode.Logical;
import io.livemirror.sql.ast.ExpressionNode.Not;
import io.livemirror.sql.ast.ExpressionNode.Operator;
import io.livemirror.sql.ast.ExpressionNode.SubqueryComparison;
import io.livemirror.sql.ast.ExpressionNode.TestKind;
import io.livemirror.sql.ast.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Parses operators by precedence climbing, with the precedence table of PostgreSQL's grammar. */
final class ExpressionParser {
    /** In increasing order of binding strength. */
    private enum Precedence {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PATTERN,
        OTHER_OPERATOR,
        ADDITION,
        MULTIPLICATION,
        EXPONENT,
        TIME_ZONE,
        COLLATE,
        SIGN
    }

    private static final Set<String> PATTERN_KEYWORDS = Keywords.splitWords("between in like ilike similar");
    private static final Set<String> QUANTIFIERS = Keywords.splitWords("any some all");

    private final TokenStream tokens;
    private final QueryParser queries;
    private final PrimaryParser primaries;

    ExpressionParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.primaries = new PrimaryParser(tokens, queries, this);
    }

    ExpressionNode parseExpression() {
        return parseAbove(Precedence.NONE);
    }

    List<ExpressionNode> parseExpressionList() {
        return tokens.readList(this::parseExpression);
    }

    /** Parses an expression that ends before a comparison or a keyword operator such as IN, AND or NOT. */
    ExpressionNode parseArithmetic() {
        return parseAbove(Precedence.PATTERN);
    }

    WindowDefinition parseWindowDefinition() {
        return new WindowParser(tokens, queries, this).parseDefinition();
    }

    private ExpressionNode parseAbove(Precedence bound) {
        int savedDepth = tokens.increaseDepth();
        ExpressionNode left = parsePrefix();
        for (Precedence next = findInfixPrecedence(); next.compareTo(bound) > 0; next = findInfixPrecedence()) {
            // A left-associative chain deepens the tree without recursion in the parser.
            tokens.increaseDepth();
            left = parseInfix(left, next);
            if (next == Precedence.COMPARISON && left instanceof Operator && findInfixPrecedence() == next) {
                throw tokens.createSyntaxError();
            }
        }
        tokens.restoreDepth(savedDepth);
        return left;
    }

    private ExpressionNode parsePrefix() {
        int position = tokens.getPosition();
        if (tokens.accept("not")) {
            return new Not(parseAbove(Precedence.NOT), position);
        }
        boolean isSign = tokens.isAt("-") || tokens.isAt("+");
        if (!isSign && !(isAtOperator() && findInfixPrecedence() == Precedence.OTHER_OPERATOR)) {
            return primaries.parsePostfix();
        }
        String symbol = readOperatorSymbol();
        ExpressionNode operand = parseAbove(isSign ? Precedence.SIGN : Precedence.OTHER_OPERATOR);
        if (symbol.equals("-")
                && operand instanceof Constant constant
                && (constant.kind() == ConstantKind.INTEGER || constant.kind() == ConstantKind.DECIMAL)) {
            String text = constant.text();
            return new Constant(constant.kind(), text.startsWith("-") ? text.substring(1) : "-" + text, position);
        }
        return new Operator(symbol, List.of(operand), position);
    }

    private boolean isAtOperator() {
        return tokens.isAtKind(Token.Kind.OPERATOR) || tokens.isAt("operator", "(");
    }

    private Precedence findInfixPrecedence() {
        Token token = tokens.peekToken();
        if (token.kind() == Token.Kind.OPERATOR) {
            return switch (token.text()) {
                case "=", "<>", "<", ">", "<=", ">=" -> Precedence.COMPARISON;
                case "+", "-" -> Precedence.ADDITION;
                case "*", "/", "%" -> Precedence.MULTIPLICATION;
                case "^" -> Precedence.EXPONENT;
                default -> Precedence.OTHER_OPERATOR;
            };
        }
        if (token.kind() != Token.Kind.WORD) {
            return Precedence.NONE;
        }
        return switch (token.text()) {
            case "or" -> Precedence.OR;
            case "and" -> Precedence.AND;
            case "is", "isnull", "notnull" -> Precedence.IS;
            case "between", "in", "like", "ilike", "overlaps" -> Precedence.PATTERN;
            case "similar" -> tokens.peekToken(1).is("to") ? Precedence.PATTERN : Precedence.NONE;
            case "not" -> tokens.peekToken(1).isAnyOf(PATTERN_KEYWORDS) ? Precedence.PATTERN : Precedence.NONE;
            case "operator" -> tokens.peekToken(1).is("(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
            case "at" ->
                tokens.isAt("at", "time") || tokens.isAt("at", "local") ? Precedence.TIME_ZONE : Precedence.NONE;
            case "collate" -> Precedence.COLLATE;
            default -> Precedence.NONE;
        };
    }

    private ExpressionNode parseInfix(ExpressionNode left, Precedence precedence) {
        int position = tokens.getPosition();
        return switch (precedence) {
            case OR, AND -> {
                List<ExpressionNode> operands = new ArrayList<>(List.of(left));
                while (tokens.accept(precedence == Precedence.AND ? "and" : "or")) {
                    operands.add(parseAbove(precedence));
                }
                yield new Logical(precedence == Precedence.AND, operands, position);
            }
            case IS -> parseIs(left, position);
            case PATTERN -> parsePattern(left, position);
            case TIME_ZONE -> {
                if (tokens.accept("at", "local")) {
                    yield FunctionCall.of("timezone", List.of(left), position);
                }
                tokens.expect("at", "time", "zone");
                yield FunctionCall.of("timezone", List.of(parseAbove(precedence), left), position);
            }
            case COLLATE -> {
                tokens.expect("collate");
                yield new Collate(left, tokens.readQualifiedName().name(), position);
            }
            default -> {
                String symbol = readOperatorSymbol();
                yield isAtQuantifier()
                        ? parseQuantified(left, symbol, position)
                        : new Operator(symbol, List.of(left, parseAbove(precedence)), position);
            }
        };
    }

    private String readOperatorSymbol() {
        if (!tokens.accept("operator", "(")) {
            return tokens.readToken().text();
        }
        tokens.accept("pg_catalog", ".");
        if (!tokens.isAtKind(Token.Kind.OPERATOR)) {
            throw tokens.createSyntaxError();
        }
        String symbol = tokens.readToken().text();
        tokens.expect(")");
        return symbol;
    }

    private boolean isAtQuantifier() {
        return tokens.peekToken().isAnyOf(QUANTIFIERS);
    }

    private ExpressionNode parseQuantified(ExpressionNode left, String symbol, int position) {
        boolean isAll = tokens.readToken().is("all");
        if (queries.isAtParenthesizedQuery()) {
            return new SubqueryComparison(left, symbol, isAll, queries.parseParenthesizedQuery(), position);
        }
        tokens.expect("(");
        ExpressionNode array = parseExpression();
        tokens.expect(")");
        return new ArrayComparison(left, symbol, isAll, array, position);
    }

    private ExpressionNode parseIs(ExpressionNode left, int position) {
        Token keyword = tokens.readToken();
        if (!keyword.is("is")) {
            return new IsTest(left, TestKind.NULL, keyword.is("notnull"), position);
        }
        boolean negated = tokens.accept("not");
        if (tokens.accept("distinct", "from")) {
            return negateIf(negated, new IsDistinct(left, parseAbove(Precedence.IS), position));
        }
        if (tokens.isAt("json") || tokens.isAt("normalized") || tokens.isAt("document")) {
            throw tokens.createUnsupportedClause("IS");
        }
        return new IsTest(left, tokens.readEnum(TestKind.class), negated, position);
    }

    private ExpressionNode parseOverlaps(ExpressionNode left, int position) {
        if (!(left instanceof ExpressionNode.Row first
                && first.fields().size() == 2
                && parseArithmetic() instanceof ExpressionNode.Row second
                && second.fields().size() == 2)) {
            throw tokens.createSyntaxError();
        }
        return ExpressionNode.FunctionCall.of(
                "overlaps",
                Stream.concat(first.fields().stream(), second.fields().stream()).toList(),
                position);
    }

    private ExpressionNode parsePattern(ExpressionNode left, int position) {
        boolean negated = tokens.accept("not");
        if (tokens.accept("between")) {
            boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
            ExpressionNode lower = parseArithmetic();
            tokens.expect("and");
            return negateIf(negated, new Between(left, lower, parseArithmetic(), symmetric, position));
        }
        if (tokens.accept("in")) {
            return negateIf(
                    negated,
                    queries.isAtParenthesizedQuery()
                            ? new SubqueryComparison(left, "=", false, queries.parseParenthesizedQuery(), position)
                            : new InList(left, tokens.readParenthesizedList(this::parseExpression), position));
        }
        if (tokens.accept("overlaps")) {
            return parseOverlaps(left, position);
        }
        Token keyword = tokens.readToken();
        boolean isSimilar = keyword.is("similar");
        String symbol = (negated ? "!" : "") + (isSimilar ? "~" : keyword.is("like") ? "~~" : "~~*");
        if (isSimilar) {
            tokens.expect("to");
        } else if (isAtQuantifier()) {
            return parseQuantified(left, symbol, position);
        }
        ExpressionNode pattern = parseArithmetic();
        if (tokens.accept("escape")) {
            pattern = FunctionCall.of(
                    isSimilar ? "similar_to_escape" : "like_escape", List.of(pattern, parseArithmetic()), position);
        } else if (isSimilar) {
            pattern = FunctionCall.of("similar_to_escape", List.of(pattern), position);
        }
        return new Operator(symbol, List.of(left, pattern), position);
    }

    private static ExpressionNode negateIf(boolean negated, ExpressionNode expression) {
        return negated ? new Not(expression, expression.position()) : expression;
    }
}
