package io.livemirror.sql.parser;

import io.livemirror.execution.function.PostgresNames;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Replaces the dotted name that starts at {@code position} of an SQL text with {@code parts}, which are as many as its own. */
public record NameReplacement(int position, List<String> parts) {
    public static String replaceNames(String sql, Collection<NameReplacement> replacements) {
        Map<Integer, List<String>> partsByPosition = new HashMap<>();
        replacements.forEach(replacement -> partsByPosition.put(replacement.position, replacement.parts));
        List<Token> tokens = new Lexer(sql).readTokens();
        StringBuilder result = new StringBuilder();
        int copiedLength = 0;
        for (int index = 0; index < tokens.size(); index++) {
            List<String> parts = partsByPosition.get(tokens.get(index).position());
            if (parts != null) {
                result.append(sql, copiedLength, tokens.get(index).start())
                        .append(parts.stream()
                                .map(PostgresNames::quoteIdentifier)
                                .collect(Collectors.joining(".")));
                copiedLength = tokens.get(index + 2 * (parts.size() - 1)).end();
            }
        }
        return result.append(sql, copiedLength, sql.length()).toString();
    }
}
