package io.livemirror.execution.function.jsonpath;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.JsonParser;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.Numeric;
import io.livemirror.execution.function.jsonpath.PathNode.Condition;
import io.livemirror.execution.function.regex.CharacterRules;
import io.livemirror.execution.function.regex.Regex;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Parses the text of a JSON path. */
final class PathParser {
    /** Bounds the recursion of the parser and of the evaluator. */
    private static final int MAX_TOKEN_COUNT = 1000;

    private static final String STRING = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
    private static final String NAME = "[\\w\\P{ASCII}]+";
    private static final Pattern NUMBER =
            Pattern.compile("(?:(?:0|[1-9]\\d*)(?:\\.\\d*)?|\\.\\d+)(?:[eE][-+]?\\d{1,4})?");
    private static final Pattern TOKEN =
            Pattern.compile(NUMBER + "|\\$?(?:" + STRING + "|" + NAME + ")|[=!<>]=|<>|&&|\\|\\||\\*\\*|\\S");
    private static final Set<String> METHODS = Set.of("type", "size", "abs", "floor", "ceiling", "double");

    private final List<String> tokens;
    private int tokenIndex;
    private int filterDepth;
    private int subscriptDepth;

    PathParser(String text) {
        tokens = TOKEN.matcher(text)
                .results()
                .limit(MAX_TOKEN_COUNT + 1)
                .map(MatchResult::group)
                .toList();
        if (tokens.size() > MAX_TOKEN_COUNT) {
            throw LivemirrorException.createUnsupported("a JSON path of more than " + MAX_TOKEN_COUNT + " tokens");
        }
    }

    JsonPath parsePath() {
        boolean isStrict = !acceptToken("lax") && acceptToken("strict");
        PathNode root = parseDisjunction();
        if (tokenIndex < tokens.size()) {
            throw createSyntaxError();
        }
        return new JsonPath(root, !isStrict);
    }

    private PathNode parseDisjunction() {
        PathNode node = parseConjunction();
        while (acceptToken("||")) {
            node = new PathNode.Connective(false, requireCondition(node), requireCondition(parseConjunction()));
        }
        return node;
    }

    private PathNode parseConjunction() {
        PathNode node = parseComparison();
        while (acceptToken("&&")) {
            node = new PathNode.Connective(true, requireCondition(node), requireCondition(parseComparison()));
        }
        return node;
    }

    private PathNode parseComparison() {
        if (acceptToken("!")) {
            return new PathNode.Not(requireCondition(parsePrimary()));
        }
        PathNode left = parseSum();
        String operator = peekToken();
        if (acceptToken("==", "!=", "<>", "<", "<=", ">", ">=")) {
            return new PathNode.Comparison(operator, requireValue(left), requireValue(parseSum()));
        }
        if (acceptToken("starts")) {
            expectToken("with");
            return new PathNode.Comparison("starts", requireValue(left), parsePrimary());
        }
        if (acceptToken("is")) {
            expectToken("unknown");
            return new PathNode.IsUnknown(requireCondition(left));
        }
        return acceptToken("like_regex") ? new PathNode.RegexTest(requireValue(left), parseRegex()) : left;
    }

    private Regex parseRegex() {
        String pattern = decodeName(readToken());
        String flags = acceptToken("flag") ? decodeName(readToken()) : "";
        if (!flags.matches("[ismqx]*")) {
            throw createSyntaxError();
        }
        // XQuery's s lets a dot match a newline, and its m makes anchors match at one.
        String newlineFlag =
                flags.contains("s") ? (flags.contains("m") ? "w" : "s") : (flags.contains("m") ? "n" : "p");
        return new Regex(
                pattern,
                flags.replaceAll("[sm]", "") + (flags.contains("q") ? "" : newlineFlag),
                CharacterRules.UNICODE);
    }

    private PathNode parseSum() {
        PathNode node = parseProduct();
        for (String operator = peekToken(); acceptToken("+", "-"); operator = peekToken()) {
            node = new PathNode.Arithmetic(operator, requireValue(node), requireValue(parseProduct()));
        }
        return node;
    }

    private PathNode parseProduct() {
        PathNode node = parseAccessors();
        for (String operator = peekToken(); acceptToken("*", "/", "%"); operator = peekToken()) {
            node = new PathNode.Arithmetic(operator, requireValue(node), requireValue(parseAccessors()));
        }
        return node;
    }

    private PathNode parseAccessors() {
        boolean isNegative = acceptToken("-");
        if (isNegative || acceptToken("+")) {
            return new PathNode.Sign(requireValue(parseAccessors()), isNegative);
        }
        PathNode node = parsePrimary();
        while (true) {
            if (acceptToken(".")) {
                node = parseMember(node);
            } else if (acceptToken("[")) {
                node = acceptToken("*") ? new PathNode.AllElements(node) : new PathNode.Elements(node, parseRanges());
                expectToken("]");
            } else if (acceptToken("?")) {
                filterDepth++;
                node = new PathNode.Filter(node, requireCondition(parseParenthesized()));
                filterDepth--;
            } else {
                return node;
            }
        }
    }

    private PathNode parseMember(PathNode input) {
        if (acceptToken("*")) {
            return new PathNode.AllMembers(input);
        }
        if (acceptToken("**")) {
            if (!acceptToken("{")) {
                return new PathNode.Descendants(input, 0, Integer.MAX_VALUE);
            }
            int firstLevel = parseLevel();
            int lastLevel = acceptToken("to") ? parseLevel() : firstLevel;
            expectToken("}");
            return new PathNode.Descendants(input, firstLevel, lastLevel);
        }
        String name = decodeName(readToken());
        if (!acceptToken("(")) {
            return new PathNode.Member(input, name);
        }
        String methodName = name.toLowerCase(Locale.ROOT);
        if (!METHODS.contains(methodName)) {
            throw LivemirrorException.createUnsupported("JSON path method ." + name + "()");
        }
        expectToken(")");
        return new PathNode.Method(input, methodName);
    }

    private int parseLevel() {
        if (peekToken().matches("\\d{1,9}")) {
            return Integer.parseInt(readToken());
        }
        expectToken("last");
        return Integer.MAX_VALUE;
    }

    private List<PathNode.IndexRange> parseRanges() {
        List<PathNode.IndexRange> ranges = new ArrayList<>();
        subscriptDepth++;
        do {
            PathNode first = requireValue(parseSum());
            ranges.add(new PathNode.IndexRange(first, acceptToken("to") ? requireValue(parseSum()) : first));
        } while (acceptToken(","));
        subscriptDepth--;
        return ranges;
    }

    private PathNode parsePrimary() {
        String token = peekToken();
        if (token.equals("(")) {
            return parseParenthesized();
        } else if (acceptToken("exists")) {
            return new PathNode.Exists(requireValue(parseParenthesized()));
        } else if (acceptToken("$")) {
            return PathNode.Reference.ROOT;
        } else if (filterDepth > 0 && acceptToken("@")) {
            return PathNode.Reference.CURRENT;
        } else if (subscriptDepth > 0 && acceptToken("last")) {
            return PathNode.Reference.LAST_INDEX;
        } else if (token.startsWith("$")) {
            return new PathNode.Variable(decodeName(readToken().substring(1)));
        } else if (token.startsWith("\"")) {
            return new PathNode.Constant(new JsonValue.JsonString(decodeName(readToken())));
        } else if (token.matches("true|false|null")) {
            return new PathNode.Constant(JsonParser.parse(readToken()));
        } else if (NUMBER.matcher(token).matches()) {
            return new PathNode.Constant(new JsonValue.JsonNumber(Numeric.of(new BigDecimal(readToken()))));
        }
        throw createSyntaxError();
    }

    private PathNode parseParenthesized() {
        expectToken("(");
        PathNode node = parseDisjunction();
        expectToken(")");
        return node;
    }

    private String decodeName(String token) {
        if (token.matches(NAME)) {
            return token;
        }
        if (!token.matches(STRING)) {
            throw createSyntaxError();
        }
        try {
            return ((JsonValue.JsonString) JsonParser.parse(token)).value();
        } catch (LivemirrorException _) {
            throw LivemirrorException.createUnsupported("a JSON path string with an escape that JSON lacks");
        }
    }

    private Condition requireCondition(PathNode node) {
        if (node instanceof Condition condition) {
            return condition;
        }
        throw createSyntaxError();
    }

    private PathNode requireValue(PathNode node) {
        if (node instanceof Condition) {
            throw createSyntaxError();
        }
        return node;
    }

    private String peekToken() {
        return tokenIndex < tokens.size() ? tokens.get(tokenIndex) : "";
    }

    private String readToken() {
        String token = peekToken();
        tokenIndex++;
        return token;
    }

    private boolean acceptToken(String... candidates) {
        for (String candidate : candidates) {
            if (peekToken().equalsIgnoreCase(candidate)) {
                tokenIndex++;
                return true;
            }
        }
        return false;
    }

    private void expectToken(String expected) {
        if (!acceptToken(expected)) {
            throw createSyntaxError();
        }
    }

    private LivemirrorException createSyntaxError() {
        String position = peekToken().isEmpty() ? "end" : "or near \"" + peekToken() + "\"";
        return new LivemirrorException(SqlState.SYNTAX_ERROR, "syntax error at " + position + " of jsonpath input");
    }
}
