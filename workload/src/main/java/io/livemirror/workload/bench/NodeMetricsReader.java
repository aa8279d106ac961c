package io.livemirror.workload.bench;

import io.livemirror.workload.driver.ClusterEndpoints;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the nodes' Prometheus metrics. */
public final class NodeMetricsReader implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final ClusterEndpoints endpoints;
    private final HttpClient httpClient;

    public NodeMetricsReader(ClusterEndpoints endpoints) throws IOException {
        this.endpoints = endpoints;
        httpClient = endpoints.credentials().createHttpClient(TIMEOUT);
    }

    /** Returns the CPU time of all nodes since they started, or NaN if one does not answer. */
    public double readCpuSeconds() {
        return sumCpuSeconds(readMetrics());
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    /** Returns each node's text, which is empty if the node does not answer. */
    List<String> readMetrics() {
        return readMetrics(endpoints.httpAddresses());
    }

    List<String> readMetrics(List<String> httpAddresses) {
        return httpAddresses.stream().map(this::fetchMetrics).toList();
    }

    static double sumCpuSeconds(List<String> metrics) {
        return metrics.stream()
                .mapToDouble(text -> sumValues(text, "process_cpu_time_ns_total") / 1e9)
                .sum();
    }

    /** Sums the numbers on the lines of {@code text} that start with {@code namePattern}. Returns NaN if none does. */
    static double sumValues(String text, String namePattern) {
        return Pattern.compile("^" + namePattern + "(?:\\{.*})?\\s+([-+0-9.E]+)", Pattern.MULTILINE)
                .matcher(text)
                .results()
                .mapToDouble(match -> Double.parseDouble(match.group(1)))
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }

    /** Sums a metric that has one label over all nodes, by the label's value. */
    static Map<String, Double> sumByLabel(List<String> metrics, String name) {
        Pattern pattern = Pattern.compile("^" + name + "\\{\\w+=\"(\\w+)\"}\\s+([-+0-9.E]+)", Pattern.MULTILINE);
        return metrics.stream()
                .flatMap(text -> pattern.matcher(text).results())
                .collect(Collectors.toMap(
                        match -> match.group(1), match -> Double.parseDouble(match.group(2)), Double::sum));
    }

    private String fetchMetrics(String address) {
        HttpRequest request = endpoints
                .credentials()
                .prepareHttpRequest(address, "/metrics")
                .timeout(TIMEOUT)
                .build();
        return httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(HttpResponse::body)
                .exceptionally(_ -> "")
                .join();
    }
}
