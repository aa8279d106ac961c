package io.livemirror.connector.trino;

import io.livemirror.core.io.LibpqTls;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/**
 * The validated properties of a catalog.
 *
 * @param connectsToReplicas whether a split prefers the addresses that its serving replicas advertise to {@code servers}
 * @param driverProperties the credentials, TLS settings and timeouts, as pgjdbc names them
 */
record CatalogOptions(List<String> servers, boolean connectsToReplicas, Properties driverProperties, LibpqTls tls) {
    private static final String SERVERS = "livemirror.servers";
    private static final String USER = "livemirror.user";
    private static final String PASSWORD = "livemirror.password";
    private static final String SSL_MODE = "livemirror.ssl-mode";
    private static final String SSL_ROOT_CERTIFICATE = "livemirror.ssl-root-certificate";
    private static final String CONNECT_TO_REPLICAS = "livemirror.connect-to-replicas";
    private static final String READ_TIMEOUT = "livemirror.read-timeout-seconds";
    private static final List<String> NAMES =
            List.of(SERVERS, USER, PASSWORD, SSL_MODE, SSL_ROOT_CERTIFICATE, CONNECT_TO_REPLICAS, READ_TIMEOUT);
    private static final String ADDRESS_PATTERN = " *([\\w.-]+|\\[[\\p{XDigit}:.]+]):\\d{1,5} *";

    static CatalogOptions parse(Map<String, String> properties) {
        for (String name : properties.keySet()) {
            if (!NAMES.contains(name)) {
                throw new IllegalArgumentException(
                        "unknown catalog property %s, expected one of %s".formatted(name, NAMES));
            }
        }
        String servers = readProperty(
                properties, SERVERS, "", ADDRESS_PATTERN + "(," + ADDRESS_PATTERN + ")*", "HOST:PORT[,...]");
        String certificatePath = properties.get(SSL_ROOT_CERTIFICATE);
        Properties driver = new Properties();
        driver.setProperty("user", properties.getOrDefault(USER, "livemirror"));
        driver.setProperty("password", properties.getOrDefault(PASSWORD, ""));
        driver.setProperty(
                "sslmode",
                readProperty(
                        properties,
                        SSL_MODE,
                        certificatePath == null ? "prefer" : "verify-full",
                        "disable|prefer|require|verify-ca|verify-full",
                        "disable, prefer, require, verify-ca or verify-full"));
        if (certificatePath != null) {
            driver.setProperty("sslrootcert", certificatePath);
        }
        driver.setProperty("socketTimeout", readProperty(properties, READ_TIMEOUT, "600", "\\d{1,6}", "0 to 999999"));
        driver.setProperty("tcpKeepAlive", "true");
        driver.setProperty("ApplicationName", "trino");
        return new CatalogOptions(
                Arrays.stream(servers.split(",", -1)).map(String::strip).toList(),
                Boolean.parseBoolean(
                        readProperty(properties, CONNECT_TO_REPLICAS, "true", "(?i)true|false", "true or false")),
                driver,
                LibpqTls.parseOptions(driver));
    }

    private static String readProperty(
            Map<String, String> properties, String name, String defaultValue, String pattern, String expectedValues) {
        String value = properties.getOrDefault(name, defaultValue).strip();
        if (!value.matches(pattern)) {
            throw new IllegalArgumentException(
                    "catalog property %s is '%s', expected %s".formatted(name, value, expectedValues));
        }
        return value;
    }
}
