package io.livemirror.pgwire.server;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.libc.ThreadPriority;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.SmallintVector;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.definition.setting.Settings;
import io.livemirror.pgwire.protocol.MessageWriter;
import io.livemirror.session.ChangedResultTypeException;
import io.livemirror.session.Notice;
import io.livemirror.session.OutputBuffer;
import io.livemirror.session.ResultReceiver;
import io.livemirror.session.RowFormat;
import io.livemirror.sql.relation.Relation.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes every message that the server sends (https://www.postgresql.org/docs/current/protocol-message-formats.html). */
final class ResponseEncoder implements ResultReceiver {
    static final char PARSE_COMPLETE = '1';
    static final char BIND_COMPLETE = '2';
    static final char CLOSE_COMPLETE = '3';
    static final char NO_DATA = 'n';

    /** A reply of more rows is an export, whose formatting must not take the CPU from replay (journal/decisions/sql-connections.md). */
    private static final long EXPORT_ROW_COUNT = 100_000;

    private final MessageWriter writer;
    private final Supplier<byte @Nullable []> copyInput;
    private long replyRowCount;

    ResponseEncoder(OutputStream output, Supplier<byte @Nullable []> copyInput) {
        this.copyInput = copyInput;
        writer = new MessageWriter(output);
    }

    void flush() {
        writer.flush();
    }

    void sendProbe() throws IOException {
        writer.sendProbe();
    }

    void writeEmptyMessage(char type) {
        writer.writeEmptyMessage(type);
    }

    void writeAuthentication(int code, byte[] data) {
        OutputBuffer message = writer.startMessage('R');
        message.putInt(code);
        message.putBytes(data);
        writer.finishMessage();
    }

    /** States that the server speaks only {@code protocolVersion}, and none of {@code optionNames}. */
    void writeProtocolNegotiation(int protocolVersion, List<String> optionNames) {
        OutputBuffer message = writer.startMessage('v');
        message.putInt(protocolVersion);
        message.putInt(optionNames.size());
        optionNames.forEach(message::putString);
        writer.finishMessage();
    }

    void writeBackendKey(int processId, int secretKey) {
        OutputBuffer message = writer.startMessage('K');
        message.putInt(processId);
        message.putInt(secretKey);
        writer.finishMessage();
    }

    void writeParameterStatus(String name, String value) {
        OutputBuffer message = writer.startMessage('S');
        message.putString(name);
        message.putString(value);
        writer.finishMessage();
    }

    void writeReadyForQuery(char transactionIndicator) {
        replyRowCount = 0;
        writer.startMessage('Z').putByte(transactionIndicator);
        writer.finishMessage();
    }

    void writeParameterDescription(List<DataType> types) {
        OutputBuffer message = writer.startMessage('t');
        message.putShort(types.size());
        types.forEach(type -> message.putInt(type.getOid()));
        writer.finishMessage();
    }

    void writeError(LivemirrorException error, boolean isFatal) {
        OutputBuffer message = startReport(
                'E', isFatal ? "FATAL" : "ERROR", error.getSqlState().getCode(), error.getMessage());
        if (error.getPosition() > 0) {
            putField(message, 'P', Integer.toString(error.getPosition()));
        }
        if (error instanceof ChangedResultTypeException) {
            putField(message, 'R', ChangedResultTypeException.ROUTINE);
        }
        message.putByte(0);
        writer.finishMessage();
    }

    @Override
    public void onNotice(Notice notice) {
        startReport('N', notice.severity().name(), notice.sqlStateCode(), notice.message())
                .putByte(0);
        writer.finishMessage();
    }

    @Override
    public void onSnapshot(long timestampMicros, String timestampText) {
        writeParameterStatus(Settings.SNAPSHOT_TIMESTAMP.getName(), timestampText);
    }

    @Override
    public void onRowDescription(RowFormat format) {
        OutputBuffer message = writer.startMessage('T');
        message.putShort(format.columns().size());
        for (int columnIndex = 0; columnIndex < format.columns().size(); columnIndex++) {
            Column column = format.columns().get(columnIndex);
            message.putString(column.name());
            message.putInt(0); // The OID of the column's table, and its number there, are not tracked.
            message.putShort(0);
            // A client that knows an opaque type could ask for its binary format, so the result is declared as text.
            DataType type = column.type().kind() == TypeKind.OPAQUE ? DataType.TEXT : column.type();
            message.putInt(type.equals(SmallintVector.TYPE) ? SmallintVector.OID : type.getOid());
            message.putShort(column.type().kind().getLength());
            message.putInt(column.type().getTypeModifier());
            message.putShort(format.isBinary()[columnIndex] ? 1 : 0);
        }
        writer.finishMessage();
    }

    @Override
    public void onRows(RowFormat format, Batch batch) {
        int columnCount = format.columns().size();
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            countRow();
            OutputBuffer message = writer.startMessage('D');
            message.putShort(columnCount);
            for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
                message.putValue(format.encodeValue(batch, columnIndex, rowIndex));
            }
            writer.finishMessage();
        }
    }

    @Override
    public void onCopyStart(boolean isBinary, int columnCount) {
        writeCopyResponse('H', isBinary, columnCount);
    }

    @Override
    public Supplier<byte @Nullable []> startCopyInput(boolean isBinary, int columnCount) {
        writeCopyResponse('G', isBinary, columnCount);
        flush();
        return copyInput;
    }

    private void writeCopyResponse(char type, boolean isBinary, int columnCount) {
        OutputBuffer message = writer.startMessage(type);
        message.putByte(isBinary ? 1 : 0);
        message.putShort(columnCount);
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            message.putShort(isBinary ? 1 : 0);
        }
        writer.finishMessage();
    }

    @Override
    public void onCopyData(byte[] data) {
        countRow();
        writer.startMessage('d').putBytes(data);
        writer.finishMessage();
    }

    @Override
    public void onCopyEnd() {
        writer.writeEmptyMessage('c');
    }

    @Override
    public void onCompletion(String commandTag) {
        writer.startMessage('C').putString(commandTag);
        writer.finishMessage();
    }

    @Override
    public void onSuspension() {
        writer.writeEmptyMessage('s');
    }

    @Override
    public void onEmptyQuery() {
        writer.writeEmptyMessage('I');
    }

    @Override
    public void onPause() {
        replyRowCount = 0;
        flush();
    }

    private void countRow() {
        if (++replyRowCount == EXPORT_ROW_COUNT) {
            ThreadPriority.lowerCurrentThread();
        }
    }

    private OutputBuffer startReport(char type, String severity, String sqlStateCode, String text) {
        OutputBuffer message = writer.startMessage(type);
        putField(message, 'S', severity);
        putField(message, 'V', severity);
        putField(message, 'C', sqlStateCode);
        putField(message, 'M', text);
        return message;
    }

    private static void putField(OutputBuffer message, char code, String value) {
        message.putByte(code);
        message.putString(value);
    }
}
