package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.RowShape;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** The command that last altered or dropped each column of a table, as its {@code pg_attribute} row records it. */
public final class ColumnHistory {
    /** Storing a default takes a command of its own, which changes no row. An {@code xmax} overwrites {@code cmin}. */
    private static final String QUERY = """
            SELECT attnum, attname, attisdropped, a.xmin::text::int8, a.xmax::text = '0',
                   a.cmin::text::int8 - (SELECT count(*) FROM pg_attrdef f WHERE (adrelid, adnum) = (attrelid, attnum)
                       AND f.xmin = a.xmin AND f.xmax::text = '0' AND f.cmin::text::int8 = a.cmin::text::int8 - 1)
            FROM pg_attribute a WHERE attrelid = ?::int4::oid AND attnum > 0""";

    /** Each ADD COLUMN updates the table's {@code pg_class} row, and a drop or a rename of a column does not. */
    private static final String RENAME_AFTER_DROP_QUERY = """
            SELECT count(*) FROM pg_class c, pg_attribute dropped, pg_attribute added
            WHERE c.oid = ?::int4::oid AND dropped.attrelid = c.oid AND added.attrelid = c.oid
              AND dropped.attnum = ?::int4 AND added.attnum = ?::int4
              AND c.xmin = dropped.xmin AND added.xmin = dropped.xmin AND concat(c.xmax, dropped.xmax, added.xmax) = '000'
              AND c.cmin::text::int8 < dropped.cmin::text::int8 AND dropped.cmin::text::int8 < added.cmin::text::int8""";

    /** After a drop, one command gives another column the name, one writes rows, and one renames that column. */
    private static final int MIN_NAME_REUSE_COMMAND_COUNT = 3;

    private record Command(int number, String name, boolean isDrop, long xid, boolean hasCommandId, long commandId) {}

    private final Map<Integer, Command> commandsByNumber;

    private ColumnHistory(Map<Integer, Command> commandsByNumber) {
        this.commandsByNumber = commandsByNumber;
    }

    public static ColumnHistory read(SourceConnection connection, int tableOid) throws SQLException {
        List<Command> commands = connection.queryRows(
                QUERY,
                row -> new Command(
                        row.getInt(1),
                        row.getString(2),
                        row.getBoolean(3),
                        row.getLong(4),
                        row.getBoolean(5),
                        row.getLong(6)),
                tableOid);
        return new ColumnHistory(commands.stream().collect(Collectors.toMap(Command::number, command -> command)));
    }

    /** Returns the new columns of {@code table} that provably were added before their dropped namesake of {@code previous} was dropped. */
    public static List<PublishedColumn> readRenamedColumns(
            SourceConnection connection, PublishedTable previous, PublishedTable table) throws SQLException {
        List<PublishedColumn> renamed = new ArrayList<>();
        for (PublishedColumn dropped :
                previous.columns().equals(table.columns()) ? List.<PublishedColumn>of() : previous.columns()) {
            for (PublishedColumn added : table.columns()) {
                if (added.name().equals(dropped.name())
                        && table.findColumn(dropped.number()) == null
                        && previous.findColumn(added.number()) == null
                        && connection
                                .queryText(RENAME_AFTER_DROP_QUERY, table.oid(), dropped.number(), added.number())
                                .equals("1")) {
                    renamed.add(added);
                }
            }
        }
        return renamed;
    }

    /** Returns whether {@code column} has had its name in every change of rows since the drop of {@code droppedNumber}. */
    public boolean hasKeptNameSinceDrop(PublishedColumn column, int droppedNumber) {
        Command drop = commandsByNumber.get(droppedNumber);
        Command last = commandsByNumber.get(column.number());
        return drop != null
                && last != null
                && drop.isDrop
                && last.name.equals(column.name())
                && drop.xid == last.xid
                && drop.hasCommandId
                && last.hasCommandId
                && last.commandId - drop.commandId < MIN_NAME_REUSE_COMMAND_COUNT;
    }

    /**
     * Returns, by {@code attnum}, the other names that columns of {@code table} provably had in a change of transaction
     * {@code xid}. Positions in {@code shape} identify columns up to the first dropped one that can still have existed.
     */
    public Map<Integer, String> mapFormerNames(
            PublishedTable table, RowShape shape, int xid, IntPredicate wasDroppedEarlier) {
        Map<Integer, String> names = new HashMap<>();
        Iterator<RowShape.Column> streamed = shape.columns().iterator();
        for (int number = 1; number <= table.maxColumnNumber() && streamed.hasNext(); number++) {
            PublishedColumn column = table.findColumn(number);
            if (column == null && !wasDroppedEarlier.test(number) && !isDroppedByFirstCommand(number, xid)) {
                break;
            }
            if (column != null && !column.isComputed()) {
                String name = streamed.next().name();
                if (!name.equals(column.name())) {
                    names.put(number, name);
                }
            }
        }
        return names;
    }

    /** Returns whether the column {@code number} is dropped, and provably not by transaction {@code xid}, whose subtransactions have later ids. */
    public boolean isDroppedByOlderTransaction(int number, int xid) {
        Command command = commandsByNumber.get(number);
        return command != null && command.isDrop && (int) command.xid - xid < 0;
    }

    private boolean isDroppedByFirstCommand(int number, int xid) {
        Command command = commandsByNumber.get(number);
        return command != null
                && command.isDrop
                && (int) command.xid == xid
                && command.hasCommandId
                && command.commandId == 0;
    }
}
