package io.livemirror.connector.mysql.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.net.InetSocketAddress;
import java.net.URL;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A URL of the form {@code mysql://user:password@host:port,host:port/database?name=value}. No message quotes it. */
public record MysqlUrl(
        String user, String password, List<InetSocketAddress> hosts, String database, Map<String, String> parameters) {
    private static final int DEFAULT_PORT = 3306;
    private static final int MAX_PORT = 65535;
    private static final Pattern URL =
            Pattern.compile("(?i)mysql://([^:@/]+)(?::([^/]*))?@([^@/]+)/([^/?@]+)(?:\\?([^@]*))?");
    private static final Pattern HOST = Pattern.compile("(?:\\[([\\p{XDigit}:.]+)]|([\\w.-]+))(?::(\\d{1,5}))?");
    private static final List<String> PARAMETER_NAMES =
            List.of("ssl-mode", "ssl-ca", "ssl-keystore", "ssl-keystore-password");

    /** The values of {@code ssl-mode}, as in MySQL's client. */
    enum SslMode {
        DISABLED,
        PREFERRED,
        REQUIRED,
        VERIFY_CA,
        VERIFY_IDENTITY
    }

    public static MysqlUrl parse(String text) {
        Matcher parts = URL.matcher(text.strip());
        if (!parts.matches()) {
            throw createError(
                    "it must have the form mysql://user:password@host:port/database, with special characters percent-encoded");
        }
        Map<String, String> parameters = new HashMap<>();
        for (String parameter :
                parts.group(5) == null ? new String[0] : parts.group(5).split("&", -1)) {
            String[] pair = parameter.split("=", 2);
            if (pair.length < 2 || !PARAMETER_NAMES.contains(pair[0])) {
                throw createError("its parameters can only be " + String.join(", ", PARAMETER_NAMES));
            }
            parameters.put(pair[0], decodePart(pair[1]));
        }
        MysqlUrl url = new MysqlUrl(
                decodePart(parts.group(1)),
                decodePart(Objects.requireNonNullElse(parts.group(2), "")),
                Stream.of(parts.group(3).split(",", -1))
                        .map(MysqlUrl::parseHost)
                        .distinct()
                        .toList(),
                decodePart(parts.group(4)),
                parameters);
        if (url.getSslMode() == SslMode.VERIFY_CA && !parameters.containsKey("ssl-ca")) {
            throw createError("ssl-mode=VERIFY_CA needs ssl-ca");
        }
        return url;
    }

    SslMode getSslMode() {
        String name = parameters.getOrDefault("ssl-mode", parameters.containsKey("ssl-ca") ? "VERIFY_CA" : "PREFERRED");
        return Stream.of(SslMode.values())
                .filter(mode -> mode.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> createError("ssl-mode must be one of " + Arrays.toString(SslMode.values())));
    }

    static String formatHost(InetSocketAddress host) {
        return host.getHostString() + ":" + host.getPort();
    }

    @Override
    public String toString() {
        return hosts.stream().map(MysqlUrl::formatHost).collect(Collectors.joining(",", "", "/" + database));
    }

    private static InetSocketAddress parseHost(String text) {
        Matcher host = HOST.matcher(text);
        int port = !host.matches() ? 0 : host.group(3) == null ? DEFAULT_PORT : Integer.parseInt(host.group(3));
        if (port < 1 || port > MAX_PORT) {
            throw createError("a host must have the form name[:port] or [IPv6 address][:port], with a port from 1 to "
                    + MAX_PORT);
        }
        return InetSocketAddress.createUnresolved(Objects.requireNonNullElse(host.group(1), host.group(2)), port);
    }

    private static String decodePart(String text) {
        try {
            return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            throw createError("a percent sign must be written as %25");
        }
    }

    private static LivemirrorException createError(String cause) {
        return new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "invalid MySQL URL: " + cause);
    }
}
