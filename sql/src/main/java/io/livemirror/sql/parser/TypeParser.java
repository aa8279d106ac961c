package io.livemirror.sql.parser;

import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.TypeName;
import java.util.List;
import java.util.Set;

/** Parses type names, and maps the SQL standard's spellings to PostgreSQL's internal names. */
final class TypeParser {
    private static final int MAX_REAL_PRECISION_BITS = 24;
    private static final Set<String> INTERVAL_FIELDS = Keywords.splitWords("year month day hour minute second");

    private final TokenStream tokens;

    TypeParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    TypeName parseType() {
        TypeName type = parseScalarType();
        if (type.name().equals("interval") && isAtIntervalField()) {
            throw tokens.createUnsupported("an interval type with a field restriction");
        }
        boolean isArray = tokens.accept("array");
        while (tokens.accept("[")) {
            if (!tokens.isAt("]")) {
                tokens.readSignedInteger();
            }
            tokens.expect("]");
            isArray = true;
        }
        return new TypeName(type.schemaName(), type.name(), type.modifiers(), isArray, type.position());
    }

    boolean isAtIntervalField() {
        return tokens.peekToken().isAnyOf(INTERVAL_FIELDS);
    }

    String readIntervalField() {
        if (!isAtIntervalField()) {
            throw tokens.createSyntaxError();
        }
        return tokens.readLabel();
    }

    TypeName parseScalarType() {
        int position = tokens.getPosition();
        boolean isKeyword =
                tokens.isAtKind(Token.Kind.WORD) && !tokens.peekToken(1).is(".");
        QualifiedName qualified = tokens.readQualifiedName();
        String name = qualified.name();
        if (!isKeyword) {
            // The keyword char means bpchar, but the identifier is the single-byte type.
            return new TypeName(
                    qualified.schemaName(), name.equals("char") ? "\"char\"" : name, parseModifiers(), false, position);
        }
        name = switch (name) {
            case "int", "integer" -> "int4";
            case "smallint" -> "int2";
            case "bigint" -> "int8";
            case "real" -> "float4";
            case "boolean" -> "bool";
            case "decimal", "dec" -> "numeric";
            case "double" -> tokens.accept("precision") ? "float8" : name;
            case "char", "character", "nchar" -> tokens.accept("varying") ? "varchar" : "character";
            default -> name;
        };
        List<Integer> modifiers = parseModifiers();
        switch (name) {
            case "float" -> {
                name = !modifiers.isEmpty() && modifiers.getFirst() <= MAX_REAL_PRECISION_BITS ? "float4" : "float8";
                modifiers = List.of();
            }
            case "character" -> {
                name = "bpchar";
                // A typed constant, such as char 'abc', has no default length.
                modifiers = modifiers.isEmpty() && !tokens.isAtKind(Token.Kind.STRING) ? List.of(1) : modifiers;
            }
            case "time", "timestamp" -> {
                if (tokens.accept("with", "time", "zone")) {
                    name += "tz";
                } else {
                    tokens.accept("without", "time", "zone");
                }
            }
            default -> {}
        }
        return new TypeName(null, name, modifiers, false, position);
    }

    private List<Integer> parseModifiers() {
        return tokens.isAt("(") ? tokens.readParenthesizedList(() -> (int) tokens.readSignedInteger()) : List.of();
    }
}
