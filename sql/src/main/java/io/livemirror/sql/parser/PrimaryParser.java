package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.ExpressionNode.ArrayConstructor;
import io.livemirror.sql.ast.ExpressionNode.Case;
import io.livemirror.sql.ast.ExpressionNode.Cast;
import io.livemirror.sql.ast.ExpressionNode.ColumnName;
import io.livemirror.sql.ast.ExpressionNode.Constant;
import io.livemirror.sql.ast.ExpressionNode.ConstantKind;
import io.livemirror.sql.ast.ExpressionNode.FieldSelection;
import io.livemirror.sql.ast.ExpressionNode.Parameter;
import io.livemirror.sql.ast.ExpressionNode.Row;
import io.livemirror.sql.ast.ExpressionNode.Slice;
import io.livemirror.sql.ast.ExpressionNode.Star;
import io.livemirror.sql.ast.ExpressionNode.Subquery;
import io.livemirror.sql.ast.ExpressionNode.SubqueryKind;
import io.livemirror.sql.ast.ExpressionNode.Subscript;
import io.livemirror.sql.ast.ExpressionNode.ValueKeyword;
import io.livemirror.sql.ast.ExpressionNode.WhenClause;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses the operands of operators: constants, names, constructors and subqueries, with their casts and subscripts. */
final class PrimaryParser {
    private static final Set<String> VALUE_KEYWORDS = Keywords.splitWords("""
            current_date current_time current_timestamp localtime localtimestamp current_user current_role
            session_user user current_catalog current_schema""");
    /** The types whose name in a typed constant can be followed by more keywords or by modifiers. */
    private static final Set<String> COMPOUND_TYPE_NAMES = Keywords.splitWords(
            "double char character nchar varchar numeric decimal dec float time timestamp timestamptz interval");

    private final TokenStream tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;
    private final TypeParser types;
    private final FunctionParser functions;

    PrimaryParser(TokenStream tokens, QueryParser queries, ExpressionParser expressions) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = expressions;
        this.types = new TypeParser(tokens);
        this.functions = new FunctionParser(tokens, queries, expressions);
    }

    ExpressionNode parsePostfix() {
        boolean isParenthesized = tokens.isAt("(");
        ExpressionNode operand = parsePrimary();
        for (boolean isPrimary = true; ; isPrimary = false) {
            int position = tokens.getPosition();
            if (tokens.accept("::")) {
                operand = new Cast(operand, types.parseType(), position);
            } else if (tokens.accept("[")) {
                operand = parseSubscript(operand, !isPrimary && operand instanceof Subscript, position);
            } else if (isParenthesized && tokens.accept(".")) {
                operand = new FieldSelection(operand, tokens.accept("*") ? null : tokens.readLabel(), position);
            } else {
                return operand;
            }
            tokens.increaseDepth();
        }
    }

    private ExpressionNode parseSubscript(ExpressionNode operand, boolean followsSubscript, int position) {
        ExpressionNode lower = tokens.isAt(":") ? null : expressions.parseExpression();
        if (lower != null && tokens.accept("]")) {
            return new Subscript(operand, lower, followsSubscript, position);
        }
        tokens.expect(":");
        ExpressionNode upper = tokens.isAt("]") ? null : expressions.parseExpression();
        tokens.expect("]");
        if (followsSubscript || tokens.isAt("[")) {
            throw tokens.createUnsupported("a slice of several dimensions");
        }
        return new Slice(operand, lower, upper, position);
    }

    private ExpressionNode parsePrimary() {
        Token token = tokens.peekToken();
        return switch (token.kind()) {
            case INTEGER -> readConstant(ConstantKind.INTEGER);
            case DECIMAL -> readConstant(ConstantKind.DECIMAL);
            case STRING -> readConstant(ConstantKind.STRING);
            case PARAMETER -> readParameter();
            case WORD -> parseWord(token);
            case QUOTED_IDENTIFIER -> parseName();
            case PUNCTUATION, OPERATOR, END -> parseParenthesized();
        };
    }

    private Constant readConstant(ConstantKind kind) {
        Token token = tokens.readToken();
        return new Constant(kind, token.text(), token.position());
    }

    private Parameter readParameter() {
        Token token = tokens.readToken();
        int number = token.text().length() > 9 ? 0 : Integer.parseInt(token.text());
        if (number < 1 || number > SqlParser.MAX_PARAMETER_COUNT) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + token.text(), token.position(), null);
        }
        return new Parameter(number, token.position());
    }

    private ExpressionNode parseParenthesized() {
        int position = tokens.getPosition();
        if (queries.isAtParenthesizedQuery()) {
            return new Subquery(SubqueryKind.SCALAR, queries.parseParenthesizedQuery(), position);
        }
        tokens.expect("(");
        List<ExpressionNode> fields = expressions.parseExpressionList();
        tokens.expect(")");
        return fields.size() == 1 ? fields.getFirst() : new Row(fields, position);
    }

    private ExpressionNode parseWord(Token word) {
        int position = word.position();
        if (word.is("null")) {
            return readConstant(ConstantKind.NULL);
        } else if (word.is("true") || word.is("false")) {
            return readConstant(ConstantKind.BOOLEAN);
        } else if (tokens.accept("case")) {
            return parseCase(position);
        } else if (tokens.accept("cast", "(")) {
            ExpressionNode operand = expressions.parseExpression();
            tokens.expect("as");
            TypeName type = types.parseType();
            tokens.expect(")");
            return new Cast(operand, type, position);
        } else if (tokens.accept("array")) {
            return tokens.isAt("(")
                    ? new Subquery(SubqueryKind.ARRAY, queries.parseParenthesizedQuery(), position)
                    : parseArray(position);
        } else if (tokens.isAt("exists", "(")) {
            tokens.readToken();
            return new Subquery(SubqueryKind.EXISTS, queries.parseParenthesizedQuery(), position);
        } else if (tokens.accept("row", "(")) {
            List<ExpressionNode> fields = tokens.isAt(")") ? List.of() : expressions.parseExpressionList();
            tokens.expect(")");
            return new Row(fields, position);
        } else if (word.isAnyOf(VALUE_KEYWORDS) && !tokens.isAt("current_schema", "(")) {
            tokens.readToken();
            int precision = -1;
            if (word.text().contains("time") && tokens.accept("(")) {
                precision = (int) tokens.readSignedInteger();
                tokens.expect(")");
            }
            return new ValueKeyword(word.text(), precision, position);
        }
        return parseName();
    }

    private ExpressionNode parseCase(int position) {
        ExpressionNode operand = tokens.isAt("when") ? null : expressions.parseExpression();
        List<WhenClause> clauses = new ArrayList<>();
        do {
            tokens.expect("when");
            ExpressionNode condition = expressions.parseExpression();
            tokens.expect("then");
            clauses.add(new WhenClause(condition, expressions.parseExpression()));
        } while (tokens.isAt("when"));
        ExpressionNode otherwise = tokens.accept("else") ? expressions.parseExpression() : null;
        tokens.expect("end");
        return new Case(operand, clauses, otherwise, position);
    }

    private ExpressionNode parseArray(int position) {
        tokens.expect("[");
        if (tokens.isAt("[")) {
            throw tokens.createUnsupported("a multidimensional array");
        }
        List<ExpressionNode> elements = tokens.isAt("]") ? List.of() : expressions.parseExpressionList();
        tokens.expect("]");
        return new ArrayConstructor(elements, position);
    }

    private ExpressionNode parseName() {
        if (isAtTypedConstant()) {
            return parseTypedConstant();
        }
        int position = tokens.getPosition();
        boolean isFunctionKeyword = tokens.peekToken().isAnyOf(Keywords.FUNCTION_NAMES)
                && tokens.peekToken(1).is("(");
        List<String> parts = new ArrayList<>(List.of(isFunctionKeyword ? tokens.readLabel() : tokens.readIdentifier()));
        while (tokens.accept(".")) {
            if (tokens.accept("*")) {
                return new Star(parts, position);
            }
            parts.add(tokens.readLabel());
        }
        if (tokens.isAt("(")) {
            return functions.parseCall(new QualifiedName(
                    parts.size() > 1 ? parts.get(parts.size() - 2) : null, parts.getLast(), position));
        }
        return new ColumnName(parts, position);
    }

    private boolean isAtTypedConstant() {
        int offset = tokens.peekToken(1).is(".") ? 3 : 1;
        if (tokens.peekToken().isAnyOf(COMPOUND_TYPE_NAMES)) {
            offset += tokens.peekToken(offset).is("precision")
                            || tokens.peekToken(offset).is("varying")
                    ? 1
                    : 0;
            if (tokens.peekToken(offset).is("(") && tokens.peekToken(offset + 1).kind() == Token.Kind.INTEGER) {
                offset += tokens.peekToken(offset + 2).is(",") ? 5 : 3;
            }
            offset += tokens.peekToken(offset + 1).is("time")
                            && tokens.peekToken(offset + 2).is("zone")
                            && !tokens.peekToken(offset).is("at")
                    ? 3
                    : 0;
        }
        return tokens.isAtIdentifier() && tokens.peekToken(offset).kind() == Token.Kind.STRING;
    }

    private ExpressionNode parseTypedConstant() {
        TypeName type = types.parseScalarType();
        int position = tokens.getPosition();
        String text = tokens.readString();
        if (type.name().equals("interval") && types.isAtIntervalField()) {
            String firstField = tokens.readLabel();
            String lastField = tokens.accept("to") ? types.readIntervalField() : firstField;
            if (tokens.isAt("(")) {
                throw tokens.createUnsupported("a precision on an interval field");
            }
            return new ExpressionNode.IntervalConstant(text, firstField, lastField, position);
        }
        return new Cast(new Constant(ConstantKind.STRING, text, position), type, type.position());
    }
}
