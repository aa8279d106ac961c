package io.livemirror.server.load;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.nio.ByteBuffer;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/** Reads the Arrow schema that pandas, Polars and pyarrow store in a Parquet file, which alone gives a duration its unit. */
final class ArrowMetadata {
    private static final int CONTINUATION_MARKER = -1;

    /** In the order of Arrow's {@code TimeUnit}. */
    private static final List<ChronoUnit> UNITS =
            List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

    private ArrowMetadata() {}

    /** Returns the units by column name. */
    static Map<String, ChronoUnit> readDurationUnits(Map<String, String> fileMetadata) {
        Map<String, ChronoUnit> units = new HashMap<>();
        String encoded = fileMetadata.get("ARROW:schema");
        if (encoded == null) {
            return units;
        }
        try {
            ByteBuffer message = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
            // The message follows its length, and that follows a marker since Arrow 0.15.
            message.position((message.getInt(0) == CONTINUATION_MARKER ? 2 : 1) * Integer.BYTES);
            Schema schema = (Schema) Message.getRootAsMessage(message.slice()).header(new Schema());
            for (int index = 0; index < schema.fieldsLength(); index++) {
                Field field = schema.fields(index);
                if (field.typeType() == Type.Duration) {
                    units.put(field.name(), UNITS.get(((Duration) field.type(new Duration())).unit()));
                }
            }
            return units;
        } catch (RuntimeException exception) {
            throw new LivemirrorException(SqlState.BAD_COPY_FILE_FORMAT, "its ARROW:schema is invalid", exception);
        }
    }
}
