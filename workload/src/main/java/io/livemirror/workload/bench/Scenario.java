package io.livemirror.workload.bench;

import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import java.time.Duration;
import java.util.Locale;

/** A variation of the benchmark that stresses one failure mode. */
public enum Scenario {
    DEFAULT,
    /** Deletes as many rows as it inserts, so that a long run fits the disk. */
    SOAK,
    /** Updates 1,000 parcels up to 1,000 times a second each. */
    HOT_ROWS,
    /** Holds one scan open for the whole measurement. */
    LONG_SCAN,
    /** Holds 60 scans open, each at its own snapshot. */
    OVERLAPPING_SCANS,
    /** Keeps many analyst scans running at once. */
    CONCURRENT_SCANS,
    /** Many analysts with their own roles send range aggregates, joins and windows without pauses. */
    ANALYST_MIX,
    /** One node, which no client uses as its gateway, runs for only a quarter of the time. */
    SLOW_NODE,
    /** Adds dashboards that join parcels to orders on their shard key, half of them also to a reference table. */
    JOIN_DASHBOARDS,
    /** Adds 5,000 prepared aggregates a second, each of one customer. */
    TENANT_QUERIES,
    /** Leaves many cursors over all columns open after their first page, as SQL editors do. */
    OPEN_CURSORS,
    /** Adds dashboards that bypass the cache and refresh without a pause, so that they ask for more CPU than there is. */
    DASHBOARD_OVERLOAD,
    /** Also runs the stuck-parcel query without the cache, every 5 seconds. */
    UNCACHED_SCAN,
    /** Deletes, updates and changes keys in files that are being rewritten, and audits whole tables meanwhile. */
    REWRITE_RACE,
    /** Quadruples the rate for 30 s. */
    OVERLOAD,
    /** Stops all senders for 60 s, while their sources go on committing. */
    CATCH_UP,
    /** Silences one source for 60 s. */
    SOURCE_DOWN,
    /** Kills the first node and starts it again at once. */
    RESTART,
    /** Kills all nodes and starts them again at once. */
    KILL_ALL,
    /** Restarts every node, by the documented procedure. */
    ROLLING_RESTART,
    /** Adds a node, and drains it once it has received its share. */
    ADD_NODE,
    /** Commits a bulk transaction once a minute. */
    LARGE_TRANSACTION,
    /** Copies {@code parcel} with CREATE TABLE AS again and again, beside subscriptions and named snapshots. */
    WORKSPACE,
    /** Sends all changes through one source. */
    SINGLE_SOURCE,
    /** Times each query without the cache: under load, idle, and in DuckDB. */
    SCAN_COMPARISON,
    /** Compares scans on the replicas, on all scan workers and on one; without workers, with and without stripes. */
    SCAN_SCALING,
    /** Only updates {@code hub_load} and the diverse workload's wide table. */
    PARTIAL_UPDATES,
    /** Sends the same updates with complete rows. */
    WHOLE_ROW_UPDATES;

    private static final int HOT_ROW_COUNT = 1_000;
    private static final double HOT_ROW_RATE = 1_000_000;
    /** Leaves some changes for {@code hub_load}, which the probes check. */
    private static final double MAX_HOT_ROW_SHARE = 0.95;

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns how many connections the scenario adds, if it adds many. */
    public int getDefaultClientCount() {
        return switch (this) {
            case OPEN_CURSORS, ANALYST_MIX -> 600;
            case WORKSPACE, JOIN_DASHBOARDS -> 40;
            case TENANT_QUERIES -> 250;
            case DASHBOARD_OVERLOAD -> 240;
            case SCAN_SCALING -> 12;
            default -> 60;
        };
    }

    /** Returns whether the scenario's own queries read the tables of the default workload. */
    public boolean needsDefaultWorkload() {
        return switch (this) {
            case LONG_SCAN, OVERLAPPING_SCANS, OPEN_CURSORS, UNCACHED_SCAN, SCAN_COMPARISON, WORKSPACE -> true;
            case ANALYST_MIX, JOIN_DASHBOARDS, TENANT_QUERIES -> true;
            default -> false;
        };
    }

    /** Returns whether the scenario has a {@link ScenarioEvent}. */
    public boolean hasEvent() {
        return this == OVERLOAD || this == CATCH_UP || this == SOURCE_DOWN || killsNodes();
    }

    public boolean killsNodes() {
        return this == RESTART || this == KILL_ALL;
    }

    /** Returns whether the scenario has a {@link MaintenanceEvent}. */
    public boolean hasMaintenance() {
        return this == ROLLING_RESTART || this == ADD_NODE;
    }

    public ChangeMix createChangeMix(long rate, int bulkChangeCount, Duration warmUp) {
        return switch (this) {
            case OVERLOAD ->
                ChangeMix.DEFAULT.withOverload(Timestamps.toMicros(warmUp) + ScenarioEvent.START_DELAY_MICROS);
            case SOAK, LONG_SCAN, OVERLAPPING_SCANS, SCAN_SCALING -> ChangeMix.SOAK;
            case HOT_ROWS ->
                ChangeMix.SOAK.withHotRows(Math.min(MAX_HOT_ROW_SHARE, HOT_ROW_RATE / rate), HOT_ROW_COUNT);
            case REWRITE_RACE -> ChangeMix.SOAK.withKeyChanges();
            case LARGE_TRANSACTION ->
                ChangeMix.DEFAULT.withBulkTransactions(bulkChangeCount, Timestamps.MICROS_PER_MINUTE);
            case PARTIAL_UPDATES, WHOLE_ROW_UPDATES -> ChangeMix.createWideUpdates(this == WHOLE_ROW_UPDATES);
            default -> ChangeMix.DEFAULT;
        };
    }
}
