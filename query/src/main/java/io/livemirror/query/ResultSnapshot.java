package io.livemirror.query;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.core.type.DateTimeText;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.TypeKind;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The sources that a query can read, and their timestamps. */
public record ResultSnapshot(List<SourceDefinition> sources, ReadTimestamps timestamps) {
    public boolean hasLateSources() {
        return !timestamps.lateMicrosBySourceId().isEmpty();
    }

    /** Returns the value of {@code late_sources()}, in the text format of jsonb. */
    public String formatLateSources() {
        Map<String, JsonValue> members = new HashMap<>();
        for (SourceDefinition source : sources) {
            Long micros = timestamps.lateMicrosBySourceId().get(source.id());
            if (micros != null) {
                members.put(
                        source.name(),
                        new JsonValue.JsonString(
                                DateTimeText.formatForJson(TypeKind.TIMESTAMPTZ, micros, ZoneOffset.UTC)));
            }
        }
        return new JsonValue.JsonObject(members).format();
    }
}
