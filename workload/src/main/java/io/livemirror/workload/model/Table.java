package io.livemirror.workload.model;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The benchmark's tables. The primary key is a table's first {@link #getKeyColumnCount} columns. */
public enum Table {
    PARCEL(ParcelRows.COLUMNS, 1, 0.5),
    SCAN_EVENT(ScanEventRows.COLUMNS, 2, 0.3),
    ORDERS(OrderRows.COLUMNS, 1, 0.2),
    HUB_LOAD(HubLoads.COLUMNS, 1, 0),
    SHIPMENT(ShipmentRows.COLUMNS, 1, 3.0 / 9),
    PAYMENT(PaymentRows.COLUMNS, 2, 4.0 / 9),
    /** The large tables take 90% of all changes, so this one takes a fifth. */
    TICKET(TicketRows.COLUMNS, 1, 2.0 / 9),
    HUB(Hubs.COLUMNS, 1, 0),
    LARGE_PARCEL(PARCEL),
    LARGE_SCAN_EVENT(SCAN_EVENT),
    LARGE_ORDERS(ORDERS);

    public static final int MAX_COLUMN_COUNT = 30;

    @SuppressWarnings("ImmutableEnumChecker") // The list and its columns are immutable.
    private final List<Column> columns;

    private final String tableName;
    private final int keyColumnCount;
    private final double rowShare;

    Table(List<Column> columns, int keyColumnCount, double rowShare) {
        this.tableName = name().toLowerCase(Locale.ROOT);
        this.columns = columns;
        this.keyColumnCount = keyColumnCount;
        this.rowShare = rowShare;
    }

    /** Creates the large workload's variant of {@code baseTable}, which has the same name and serves the same queries. */
    Table(Table baseTable) {
        this.tableName = baseTable.tableName;
        this.columns = LargeColumns.convertColumns(baseTable.columns);
        this.keyColumnCount = baseTable.keyColumnCount;
        this.rowShare = baseTable.rowShare;
    }

    public String getName() {
        return tableName;
    }

    public List<Column> getColumns() {
        return columns;
    }

    public int getKeyColumnCount() {
        return keyColumnCount;
    }

    public List<Column> getKeyColumns() {
        return columns.subList(0, keyColumnCount);
    }

    /** Returns this table's share of the large tables' rows and changes. */
    public double getRowShare() {
        return rowShare;
    }

    public String formatColumnDefinitions() {
        return columns.stream().map(Column::formatDefinition).collect(Collectors.joining(", "));
    }

    public String formatKeyColumnNames() {
        return getKeyColumns().stream().map(Column::name).collect(Collectors.joining(", "));
    }

    public String formatCreateStatement() {
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s))"
                .formatted(getName(), formatColumnDefinitions(), formatKeyColumnNames());
    }
}
