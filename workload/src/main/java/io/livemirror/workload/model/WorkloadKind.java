package io.livemirror.workload.model;

import java.util.List;
import java.util.Locale;

/** A schema with its changes and queries. */
public enum WorkloadKind {
    /** Ascending integer keys, narrow rows and whole-row updates. */
    DEFAULT(List.of(Table.PARCEL, Table.SCAN_EVENT, Table.ORDERS, Table.HUB_LOAD), 0.7, 0.1),
    /** Random keys, a wide table with partial updates, and sources that send at different times. */
    DIVERSE(List.of(Table.SHIPMENT, Table.PAYMENT, Table.TICKET, Table.HUB_LOAD, Table.HUB), 0.3, 0.5),
    /** The default workload on aged tables with random uuid keys, wide rows and partial updates, which far exceed the memory. */
    LARGE(List.of(Table.LARGE_PARCEL, Table.LARGE_SCAN_EVENT, Table.LARGE_ORDERS, Table.HUB_LOAD), 0.7, 0.1);

    @SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
    private final List<Table> tables;

    private final double recentUpdateShare;
    private final double uniformUpdateShare;

    WorkloadKind(List<Table> tables, double recentUpdateShare, double uniformUpdateShare) {
        this.tables = tables;
        this.recentUpdateShare = recentUpdateShare;
        this.uniformUpdateShare = uniformUpdateShare;
    }

    public List<Table> getTables() {
        return tables;
    }

    /** Returns the tables whose rows a {@link RowDefinition} defines. {@code hub_load} counts rows of the first. */
    public List<Table> getLargeTables() {
        return tables.subList(0, tables.indexOf(Table.HUB_LOAD));
    }

    /** Returns the share of the updates that choose among a source's newest rows. */
    public double getRecentUpdateShare() {
        return recentUpdateShare;
    }

    /** Returns the share of the updates that are uniform over all rows. */
    public double getUniformUpdateShare() {
        return uniformUpdateShare;
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
