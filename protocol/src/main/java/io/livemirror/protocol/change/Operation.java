package io.livemirror.protocol.change;

/** The operation codes of a {@link TableChanges}. They are part of the stored log format. */
public final class Operation {
    /** Has a row. */
    public static final byte INSERT = 0;
    /** Has a row, whose key columns identify the row to replace. */
    public static final byte UPDATE = 1;
    /** Has a key, which identifies the row to replace, and a row, whose key may differ from it. */
    public static final byte UPDATE_KEY = 2;
    /** Has a key. */
    public static final byte DELETE = 3;

    public static final byte TRUNCATE = 4;
    /** Truncates the table and starts a load that spans transactions. */
    public static final byte LOAD_BEGIN = 5;

    public static final byte LOAD_END = 6;

    private Operation() {}

    public static boolean hasRow(byte operation) {
        return countRows(operation) != 0;
    }

    public static boolean hasKey(byte operation) {
        return countKeys(operation) != 0;
    }

    /** Returns 1 if the operation has a row and otherwise 0, without a branch to mispredict. */
    public static int countRows(byte operation) {
        return (1 << INSERT | 1 << UPDATE | 1 << UPDATE_KEY) >>> operation & 1;
    }

    /** Returns 1 if the operation has a key and otherwise 0, without a branch to mispredict. */
    public static int countKeys(byte operation) {
        return (1 << UPDATE_KEY | 1 << DELETE) >>> operation & 1;
    }
}
