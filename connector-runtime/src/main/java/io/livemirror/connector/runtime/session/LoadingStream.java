package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.read.TableReader;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.core.schema.TableSchema;
import java.sql.SQLException;

/** The stream of a database whose tables the runtime loads. Any other stream carries the rows itself, and completes its own loads. */
public interface LoadingStream extends ChangeStream {
    /** Opens a reader whose connections belong to the load's {@code scope}. Its failure fails only that load. */
    TableReader openTableReader(TableMapping mapping, TableSchema schema, SessionScope scope) throws SQLException;
}
