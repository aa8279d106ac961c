package io.livemirror.server.cli;

import io.livemirror.connector.spi.ConnectorFactory;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name a source database. The scheme of its URL selects the connector. */
final class DatabaseOptions {
    @Parameters(
            paramLabel = "URL",
            showDefaultValue = Visibility.NEVER,
            description = "The database, such as postgresql://user:password@host:port/database")
    private String url = "";

    @Option(
            names = "--option",
            paramLabel = "NAME=VALUE",
            showDefaultValue = Visibility.NEVER,
            description = "An option of the connector, as in CREATE SOURCE.")
    private Map<String, String> options = new HashMap<>();

    @Option(names = "--publication", paramLabel = "NAME", description = "Short for --option publication=NAME.")
    private @Nullable String publicationName;

    String getUrl() {
        return url;
    }

    Map<String, String> getOptions() {
        Map<String, String> allOptions = new HashMap<>(options);
        if (publicationName != null) {
            allOptions.put("publication", publicationName);
        }
        return allOptions;
    }

    ConnectorFactory getConnectorFactory() {
        Map<String, ConnectorFactory> factoriesByScheme = new TreeMap<>();
        for (ConnectorFactory factory : ConnectorFactory.loadFactories()) {
            factory.listUrlSchemes().forEach(scheme -> factoriesByScheme.put(scheme, factory));
        }
        ConnectorFactory factory = factoriesByScheme.get(url.strip().split(":", 2)[0]);
        if (factory == null) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid URL: expected SCHEME://user:password@host:port/database, with a scheme among "
                            + factoriesByScheme.keySet());
        }
        return factory;
    }
}
