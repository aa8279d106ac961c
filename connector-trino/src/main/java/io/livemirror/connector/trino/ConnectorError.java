package io.livemirror.connector.trino;

import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorCodeSupplier;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.sql.SQLException;

/** The error codes that Trino reports for this connector. */
enum ConnectorError implements ErrorCodeSupplier {
    /** A node refused a statement or could not be reached. */
    LIVEMIRROR_ERROR(0, ErrorType.EXTERNAL),
    LIVEMIRROR_SNAPSHOT_TOO_STALE(1, ErrorType.EXTERNAL),
    /** A value is outside the range of its Trino type. */
    LIVEMIRROR_UNSUPPORTED_VALUE(2, ErrorType.USER_ERROR),
    LIVEMIRROR_DEFINITION_CHANGED(3, ErrorType.EXTERNAL);

    private static final int BASE_CODE = 0x4C4D_0000;

    private final int code;
    private final ErrorType type;

    ConnectorError(int offset, ErrorType type) {
        this.code = BASE_CODE + offset;
        this.type = type;
    }

    static TrinoException convertFailure(SQLException failure) {
        ErrorCodeSupplier errorCode = switch (String.valueOf(failure.getSQLState())) {
            case "72000" -> LIVEMIRROR_SNAPSHOT_TOO_STALE;
            case "42501" -> StandardErrorCode.PERMISSION_DENIED;
            default -> LIVEMIRROR_ERROR;
        };
        return new TrinoException(
                errorCode,
                "Livemirror (SQLSTATE %s): %s".formatted(failure.getSQLState(), failure.getMessage()),
                failure);
    }

    @Override
    public ErrorCode toErrorCode() {
        return new ErrorCode(code, name(), type);
    }
}
