package io.livemirror.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.TableState;
import io.livemirror.storage.TableStatistics;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableMetricsTest {
    @Test
    void formatsSumsLikeTheRegistry() {
        String name = "\"odd\\\nnäme\"";
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Gauge.builder("livemirror.table.live.rows", () -> 40_000_000)
                .description("Live rows in this node's replicas")
                .tag("table", name)
                .register(registry);
        FunctionCounter.builder("livemirror.table.rewrites", this, _ -> 6)
                .description("Installed rewrites")
                .tag("table", name)
                .register(registry);
        TableStatistics table =
                new TableStatistics(1, TableState.READY, 20_000_000, 0, 1, 1, 0, 0, 3, 0, 0, 0, Map.of());

        String text = TableMetrics.formatMetrics(
                Map.of(1, name, 2, "empty"), Stream.of(table, table, TableStatistics.createEmpty(3)));

        assertThat(text.lines())
                .containsAll(registry.scrape().lines().toList())
                .contains("livemirror_table_dead_rows{table=\"empty\"} 0.0");
    }
}
