package io.livemirror.pgwire.server;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NamedType;
import io.livemirror.core.type.Utf8;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.pgwire.protocol.FrontendMessage;
import io.livemirror.session.PreparedStatement;
import io.livemirror.session.RowFormat;
import io.livemirror.session.Session;
import io.livemirror.sql.relation.Relation.Column;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simple and the extended query protocol: one method per message type. */
final class MessageHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(MessageHandler.class);
    private static final String MESSAGE_TYPES = "QPBDECHSFdcf";

    private final Session session;
    private final ResponseEncoder responses;
    /** After an error in the extended protocol, messages are discarded until Sync. */
    private boolean isSkippingToSync;

    private boolean isReadyForQuery;

    MessageHandler(Session session, ResponseEncoder responses) {
        this.session = session;
        this.responses = responses;
    }

    /** Handles a message and reports its errors. Returns false for Terminate; an exception also ends the connection. */
    boolean handleMessage(FrontendMessage message) {
        isReadyForQuery = false;
        char type = message.getType();
        if (type == 'X') {
            return false;
        }
        if (MESSAGE_TYPES.indexOf(type) < 0) {
            throw new LivemirrorException(SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + (int) type);
        }
        if (isSkippingToSync && type != 'S') {
            return true;
        }
        boolean endsRequest = type == 'Q' || type == 'S' || type == 'F';
        try {
            message.requireContent();
            dispatchMessage(message);
            isSkippingToSync = false;
        } catch (UncheckedIOException exception) {
            throw exception;
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
            LivemirrorException error = toClientError(failure);
            if (error.getSqlState() == SqlState.ADMIN_SHUTDOWN) {
                throw error;
            }
            session.handleError();
            responses.writeError(error, false);
            isSkippingToSync = !endsRequest;
            if (isSkippingToSync) {
                // The client may be waiting for the reply to a Flush, which is now discarded.
                responses.flush();
            }
        }
        if (endsRequest) {
            sendReadyForQuery();
        }
        return true;
    }

    /** Returns whether the last message ended a request. */
    boolean isReadyForQuery() {
        return isReadyForQuery;
    }

    void sendReadyForQuery() {
        isReadyForQuery = true;
        session.enterIdleState(responses::writeParameterStatus);
        responses.writeReadyForQuery(session.getTransactionIndicator());
        responses.flush();
    }

    private void dispatchMessage(FrontendMessage message) {
        switch (message.getType()) {
            case 'Q' -> handleQuery(message);
            case 'P' -> handleParse(message);
            case 'B' -> handleBind(message);
            case 'D' -> handleDescribe(message);
            case 'E' -> handleExecute(message);
            case 'C' -> handleClose(message);
            case 'H' -> responses.flush();
            case 'S' -> session.synchronize();
            case 'F' -> throw LivemirrorException.createUnsupported("the function call protocol");
            // The protocol requires that the COPY FROM messages which follow a refused COPY are ignored.
            default -> {}
        }
    }

    private void handleQuery(FrontendMessage message) {
        String script = message.readString();
        message.requireEnd();
        session.executeScript(script, Long.MAX_VALUE);
    }

    private void handleParse(FrontendMessage message) {
        String name = message.readString();
        String sql = message.readString();
        List<DataType> types = new ArrayList<>();
        for (int count = message.readUnsignedShort(); count > 0; count--) {
            int oid = message.readInt();
            DataType type = oid == 0
                    ? DataType.UNKNOWN
                    : oid >= NamedType.FIRST_OID ? session.findEnumType(oid) : DataType.findByOid(oid, -1);
            if (type == null) {
                throw LivemirrorException.createUnsupported(
                        "the parameter type with OID " + Integer.toUnsignedString(oid));
            }
            types.add(type);
        }
        message.requireEnd();
        if (name.isEmpty()) {
            session.getObjects().closeStatement(name);
        }
        session.getObjects().putStatement(name, session.prepareStatement(sql, types));
        responses.writeEmptyMessage(ResponseEncoder.PARSE_COMPLETE);
    }

    private void handleBind(FrontendMessage message) {
        String portalName = message.readString();
        PreparedStatement statement = session.getPreparedStatement(message.readString());
        try {
            bindPortal(portalName, statement, message);
        } catch (RuntimeException e) {
            session.recordBindFailure(statement, e);
            throw e;
        }
        responses.writeEmptyMessage(ResponseEncoder.BIND_COMPLETE);
    }

    private void bindPortal(String portalName, PreparedStatement statement, FrontendMessage message) {
        List<DataType> types = statement.parameterTypes();
        boolean[] parameterFormats = readFormats(message);
        int parameterCount = message.readUnsignedShort();
        if (parameterCount != types.size()) {
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message supplies %d parameters, but the prepared statement requires %d"
                            .formatted(parameterCount, types.size()));
        }
        boolean[] isBinary = expandFormats(parameterFormats, parameterCount);
        List<Literal> parameters = new ArrayList<>(parameterCount);
        for (int index = 0; index < parameterCount; index++) {
            parameters.add(parseParameter(types.get(index), message.readValue(), isBinary[index]));
        }
        boolean[] resultFormats = readFormats(message);
        message.requireEnd();
        List<Column> columns = statement.columns();
        RowFormat format = columns == null
                ? null
                : new RowFormat(columns, expandFormats(resultFormats, columns.size()), session.getTimeZone());
        session.bindPortal(portalName, statement, parameters, format);
    }

    private void handleDescribe(FrontendMessage message) {
        boolean isStatement = readTargetKind(message);
        String name = message.readString();
        message.requireEnd();
        RowFormat format;
        if (isStatement) {
            PreparedStatement statement = session.getObjects().getStatement(name);
            responses.writeParameterDescription(statement.parameterTypes());
            session.recordDescription(statement);
            format = statement.columns() == null
                    ? null
                    : RowFormat.of(statement.columns(), false, session.getTimeZone());
        } else {
            format = session.getObjects().getPortal(name).getFormat();
        }
        if (format == null) {
            responses.writeEmptyMessage(ResponseEncoder.NO_DATA);
        } else {
            responses.onRowDescription(format);
        }
    }

    private void handleExecute(FrontendMessage message) {
        String portalName = message.readString();
        int maxRowCount = message.readInt();
        message.requireEnd();
        session.executePortal(portalName, maxRowCount <= 0 ? Long.MAX_VALUE : maxRowCount);
    }

    private void handleClose(FrontendMessage message) {
        boolean isStatement = readTargetKind(message);
        String name = message.readString();
        message.requireEnd();
        if (isStatement) {
            session.getObjects().closeStatement(name);
        } else {
            session.getObjects().closePortal(name);
        }
        responses.writeEmptyMessage(ResponseEncoder.CLOSE_COMPLETE);
    }

    private Literal parseParameter(DataType type, byte @Nullable [] value, boolean isBinary) {
        if (value == null) {
            return Literal.ofNull(type);
        }
        return isBinary
                ? Literals.parseBinary(type, value)
                : session.parseParameter(type, Utf8.decodeText(value, 0, value.length));
    }

    /** Returns whether the message is about a statement, and not a portal. */
    private static boolean readTargetKind(FrontendMessage message) {
        char kind = message.readCharacter();
        if (kind != 'S' && kind != 'P') {
            throw new LivemirrorException(SqlState.PROTOCOL_VIOLATION, "invalid message subtype " + (int) kind);
        }
        return kind == 'S';
    }

    private static boolean[] readFormats(FrontendMessage message) {
        boolean[] isBinary = new boolean[message.readUnsignedShort()];
        for (int index = 0; index < isBinary.length; index++) {
            int code = message.readUnsignedShort();
            if (code > 1) {
                throw new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
            }
            isBinary[index] = code == 1;
        }
        return isBinary;
    }

    /** No format code means text, and one applies to all values. */
    private static boolean[] expandFormats(boolean[] formats, int valueCount) {
        if (formats.length > 1) {
            if (formats.length != valueCount) {
                throw new LivemirrorException(
                        SqlState.PROTOCOL_VIOLATION,
                        "bind message has %d formats for %d values".formatted(formats.length, valueCount));
            }
            return formats;
        }
        boolean[] isBinary = new boolean[valueCount];
        Arrays.fill(isBinary, formats.length == 1 && formats[0]);
        return isBinary;
    }

    /** Logs a defect with its stack trace. The statement is not logged, because it can hold passwords and row values. */
    private static LivemirrorException toClientError(Throwable failure) {
        if (failure instanceof LivemirrorException error) {
            return error;
        }
        if (failure instanceof StackOverflowError) {
            return new LivemirrorException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
        }
        LOGGER.error("A statement failed with an internal error", failure);
        if (failure instanceof OutOfMemoryError) {
            return new LivemirrorException(SqlState.OUT_OF_MEMORY, "out of memory: " + failure.getMessage());
        }
        return new LivemirrorException(
                SqlState.INTERNAL_ERROR,
                "internal error (" + failure.getClass().getSimpleName() + "); the node's log has the details");
    }
}
