package io.livemirror.sql.parser;

import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.ExpressionNode.Constant;
import io.livemirror.sql.ast.ExpressionNode.ConstantKind;
import io.livemirror.sql.ast.ExpressionNode.FunctionCall;
import io.livemirror.sql.ast.ExpressionNode.NamedArgument;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses function calls, including those whose arguments the SQL standard separates with keywords. */
final class FunctionParser {
    private static final Set<String> UNSUPPORTED_SYNTAX = Keywords.splitWords("""
            json_array json_arrayagg json_exists json_objectagg json_query json_scalar json_serialize json_table
            json_value normalize xmlelement xmlexists xmlforest xmlparse xmlpi xmlroot xmlserialize xmltable treat""");

    private final TokenStream tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;

    FunctionParser(TokenStream tokens, QueryParser queries, ExpressionParser expressions) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = expressions;
    }

    /** Parses the parenthesized arguments and the clauses that follow them. */
    ExpressionNode parseCall(QualifiedName name) {
        if (UNSUPPORTED_SYNTAX.contains(name.name())) {
            throw tokens.createUnsupported(name.name().toUpperCase(Locale.ROOT));
        }
        tokens.expect("(");
        ExpressionNode special = name.schemaName() != null
                ? null
                : switch (name.name()) {
                    case "extract" -> parseExtract(name.position());
                    case "position" -> parsePosition(name.position());
                    case "substring" -> parseSubstring(name.position());
                    case "overlay" -> parseOverlay(name.position());
                    case "trim" -> parseTrim(name.position());
                    default -> null;
                };
        if (special == null) {
            return parseOrdinaryCall(name);
        }
        tokens.expect(")");
        return special;
    }

    private ExpressionNode parseOrdinaryCall(QualifiedName name) {
        boolean star = tokens.accept("*");
        boolean distinct = !star && !tokens.accept("all") && tokens.accept("distinct");
        List<ExpressionNode> arguments =
                star || (!distinct && tokens.isAt(")")) ? List.of() : tokens.readList(this::parseArgument);
        List<Query.SortItem> orderBy = queries.parseOrderBy();
        tokens.expect(")");
        boolean withinGroup = orderBy.isEmpty() && tokens.accept("within", "group", "(");
        if (withinGroup) {
            tokens.expect("order", "by");
            orderBy = tokens.readList(queries::parseSortItem);
            tokens.expect(")");
        }
        ExpressionNode filter = null;
        if (tokens.accept("filter")) {
            tokens.expect("(", "where");
            filter = expressions.parseExpression();
            tokens.expect(")");
        }
        WindowDefinition window = null;
        if (tokens.accept("over")) {
            int position = tokens.getPosition();
            window = tokens.isAt("(")
                    ? expressions.parseWindowDefinition()
                    : new WindowDefinition(tokens.readIdentifier(), true, List.of(), List.of(), null, position);
        }
        return new FunctionCall(name, arguments, star, distinct, orderBy, withinGroup, filter, window);
    }

    private ExpressionNode parseArgument() {
        if (tokens.isAt("variadic")) {
            throw tokens.createUnsupported("VARIADIC");
        }
        if (tokens.peekToken(1).is("=>") || tokens.peekToken(1).is(":=")) {
            int position = tokens.getPosition();
            String name = tokens.readLabel();
            tokens.readToken();
            return new NamedArgument(name, expressions.parseExpression(), position);
        }
        return expressions.parseExpression();
    }

    private ExpressionNode parseExtract(int position) {
        String field = tokens.isAtLabel() ? tokens.readLabel() : tokens.readString();
        tokens.expect("from");
        return FunctionCall.of(
                "extract",
                List.of(new Constant(ConstantKind.STRING, field, position), expressions.parseExpression()),
                position);
    }

    private ExpressionNode parsePosition(int position) {
        ExpressionNode substring = expressions.parseArithmetic();
        tokens.expect("in");
        return FunctionCall.of("position", List.of(expressions.parseArithmetic(), substring), position);
    }

    private ExpressionNode parseSubstring(int position) {
        List<ExpressionNode> arguments = expressions.parseExpressionList();
        if (tokens.accept("similar")) {
            arguments.add(expressions.parseExpression());
            tokens.expect("escape");
            arguments.add(expressions.parseExpression());
        } else if (tokens.accept("for")) {
            ExpressionNode length = expressions.parseExpression();
            arguments.add(
                    tokens.accept("from")
                            ? expressions.parseExpression()
                            : new Constant(ConstantKind.INTEGER, "1", position));
            arguments.add(length);
        } else {
            addKeywordArguments(arguments, "from", "for");
        }
        return FunctionCall.of("substring", arguments, position);
    }

    private ExpressionNode parseOverlay(int position) {
        List<ExpressionNode> arguments = expressions.parseExpressionList();
        addKeywordArguments(arguments, "placing", "from", "for");
        return FunctionCall.of("overlay", arguments, position);
    }

    private void addKeywordArguments(List<ExpressionNode> arguments, String... keywords) {
        for (int index = 0; index < keywords.length && tokens.accept(keywords[index]); index++) {
            arguments.add(expressions.parseExpression());
        }
    }

    private ExpressionNode parseTrim(int position) {
        String name = tokens.accept("leading") ? "ltrim" : tokens.accept("trailing") ? "rtrim" : "btrim";
        if (name.equals("btrim")) {
            tokens.accept("both");
        }
        List<ExpressionNode> arguments = tokens.isAt("from") ? new ArrayList<>() : expressions.parseExpressionList();
        if (tokens.accept("from")) {
            arguments.addAll(0, expressions.parseExpressionList());
        }
        return FunctionCall.of(name, arguments, position);
    }
}
