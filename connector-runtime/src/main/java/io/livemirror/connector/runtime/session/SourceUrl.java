package io.livemirror.connector.runtime.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A URL of the form {@code scheme://user:password@host:port,host:port/path?name=value}. An absent user or password is empty. No message quotes it. */
public record SourceUrl(
        String user, String password, List<InetSocketAddress> hosts, String path, Map<String, String> parameters) {
    private static final int MAX_PORT = 65535;
    private static final String AFTER_SCHEME = "://(?:([^:@/]+)(?::([^/]*))?@)?([^@/]+)/([^/?@]+)(?:\\?([^@]*))?";
    private static final Pattern HOST = Pattern.compile("(?:\\[([\\p{XDigit}:.]+)]|([\\w.-]+))(?::(\\d{1,5}))?");

    /** {@code pathName} says in a message what the path is. */
    public static SourceUrl parse(
            String text, String scheme, int defaultPort, String pathName, List<String> parameterNames) {
        Matcher parts = Pattern.compile("(?i)" + scheme + AFTER_SCHEME).matcher(text.strip());
        if (!parts.matches()) {
            throw createError(
                    "it must have the form %s://user:password@host:port/%s, with special characters percent-encoded"
                            .formatted(scheme, pathName));
        }
        Map<String, String> parameters = new HashMap<>();
        for (String parameter :
                parts.group(5) == null ? new String[0] : parts.group(5).split("&", -1)) {
            String[] pair = parameter.split("=", 2);
            if (pair.length < 2 || !parameterNames.contains(pair[0])) {
                throw createError("its parameters can only be " + String.join(", ", parameterNames));
            }
            requireNoPassword(pair[0], pair[1]);
            parameters.put(pair[0], decodePart(pair[1]));
        }
        requireNoPassword(pathName, parts.group(4));
        requirePlainUser(decodePart(parts.group(1)), parts.group(2) != null);
        return new SourceUrl(
                decodePart(parts.group(1)),
                decodePart(parts.group(2)),
                Stream.of(parts.group(3).split(",", -1))
                        .map(host -> parseHost(host, defaultPort))
                        .distinct()
                        .toList(),
                decodePart(parts.group(4)),
                parameters);
    }

    /** Refuses a password parameter that a wrong separator has left in the undecoded {@code text} of a part that errors can quote. */
    public static void requireNoPassword(String partName, String text) {
        if (!partName.endsWith("password") && text.toLowerCase(Locale.ROOT).contains("password=")) {
            throw createError(
                    "its %s contains a password parameter; put ? before the first parameter, and & between the others"
                            .formatted(partName));
        }
    }

    /** Refuses a decoded {@code user}, which errors quote, that has absorbed the password through a wrong or an encoded separator. */
    public static void requirePlainUser(String user, boolean hasPassword) {
        if (user.toLowerCase(Locale.ROOT).contains("password=") || (!hasPassword && user.contains(":"))) {
            throw createError(
                    "its user name seems to contain the password; write user:password@host, without encoding that colon, or user:@host for no password");
        }
    }

    public static String formatHost(InetSocketAddress host) {
        return host.getHostString().replaceFirst(".*:.*", "[$0]") + ":" + host.getPort();
    }

    public static LivemirrorException createError(String cause) {
        return new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "invalid URL: " + cause);
    }

    public String formatHosts() {
        return hosts.stream().map(SourceUrl::formatHost).collect(Collectors.joining(","));
    }

    @Override
    public String toString() {
        return formatHosts() + "/" + path;
    }

    private static InetSocketAddress parseHost(String text, int defaultPort) {
        Matcher host = HOST.matcher(text);
        int port = !host.matches() ? 0 : host.group(3) == null ? defaultPort : Integer.parseInt(host.group(3));
        if (port < 1 || port > MAX_PORT) {
            throw createError("a host must have the form name[:port] or [IPv6 address][:port], with a port from 1 to "
                    + MAX_PORT);
        }
        return InetSocketAddress.createUnresolved(Objects.requireNonNullElse(host.group(1), host.group(2)), port);
    }

    private static String decodePart(@Nullable String text) {
        try {
            return text == null ? "" : URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            throw createError("a percent sign must be written as %25");
        }
    }
}
