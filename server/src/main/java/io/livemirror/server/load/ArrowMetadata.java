package io.livemirror.server.load;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.TimeZones;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/** Reads the Arrow schema that pandas, Polars and pyarrow store in a Parquet file, which alone gives a duration its unit, and a timestamp its zone. */
final class ArrowMetadata {
    private static final int CONTINUATION_MARKER = -1;

    /** In the order of Arrow's {@code TimeUnit}. */
    private static final List<ChronoUnit> UNITS =
            List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

    private final Map<String, ChronoUnit> units = new HashMap<>();
    private final Map<String, String> zoneNames = new HashMap<>();

    ArrowMetadata(Map<String, String> fileMetadata) {
        String encoded = fileMetadata.get("ARROW:schema");
        if (encoded == null) {
            return;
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
                } else if (field.typeType() == Type.Timestamp) {
                    String zoneName = ((Timestamp) field.type(new Timestamp())).timezone();
                    if (zoneName != null && !zoneName.isEmpty()) {
                        zoneNames.put(field.name(), zoneName);
                    }
                }
            }
        } catch (RuntimeException exception) {
            throw new LivemirrorException(SqlState.BAD_COPY_FILE_FORMAT, "its ARROW:schema is invalid", exception);
        }
    }

    @Nullable
    ChronoUnit findDurationUnit(String columnName) {
        return units.get(columnName);
    }

    /** Returns UTC unless the writer has named a zone. */
    ZoneId resolveTimeZone(String columnName) {
        String zoneName = zoneNames.getOrDefault(columnName, "Z");
        try {
            // An offset is east of UTC here, unlike in the TimeZone setting.
            return TimeZones.isZoneName(zoneName.toLowerCase(Locale.ROOT))
                    ? TimeZones.resolveZone(zoneName)
                    : ZoneId.of(zoneName);
        } catch (DateTimeException exception) {
            throw new LivemirrorException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "column \"%s\" has the unknown time zone \"%s\"; write it with an offset or a region's name"
                            .formatted(columnName, zoneName),
                    exception);
        }
    }
}
