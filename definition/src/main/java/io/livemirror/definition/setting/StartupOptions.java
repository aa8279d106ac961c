package io.livemirror.definition.setting;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses the {@code options} connection parameter: {@code -c name=value} and {@code --name=value} arguments. */
public final class StartupOptions {
    private StartupOptions() {}

    public static Map<String, String> parseSettings(String options) {
        Map<String, String> settings = new LinkedHashMap<>();
        Iterator<String> arguments = splitArguments(options).iterator();
        while (arguments.hasNext()) {
            String argument = arguments.next();
            String assignment = "";
            if (argument.equals("-c") && arguments.hasNext()) {
                assignment = arguments.next();
            } else if (argument.startsWith("-c") || argument.startsWith("--")) {
                assignment = argument.substring(2);
            }
            int separatorIndex = assignment.indexOf('=');
            if (separatorIndex <= 0) {
                throw new LivemirrorException(
                        SqlState.SYNTAX_ERROR,
                        "invalid argument \"" + argument + "\" in options: expected -c name=value");
            }
            settings.put(
                    assignment.substring(0, separatorIndex).replace('-', '_'),
                    assignment.substring(separatorIndex + 1));
        }
        return settings;
    }

    /** Splits at white space. A backslash escapes the next character. */
    private static List<String> splitArguments(String options) {
        List<String> arguments = new ArrayList<>();
        StringBuilder argument = new StringBuilder();
        boolean isEscaped = false;
        for (int index = 0; index < options.length(); index++) {
            char character = options.charAt(index);
            if (!isEscaped && character == '\\') {
                isEscaped = true;
            } else if (isEscaped || !Character.isWhitespace(character)) {
                argument.append(character);
                isEscaped = false;
            } else if (!argument.isEmpty()) {
                arguments.add(argument.toString());
                argument.setLength(0);
            }
        }
        if (!argument.isEmpty()) {
            arguments.add(argument.toString());
        }
        return arguments;
    }
}
