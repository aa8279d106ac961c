package io.livemirror.core.type;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An enum's labels in sort order. A value is its label. */
public final class EnumType implements NamedType {
    private final String schemaName;
    private final String name;
    private final String sqlName;
    private final List<String> labels;
    private final Map<String, Integer> indexesByLabel = new HashMap<>();

    @JsonCreator
    public EnumType(
            @JsonProperty("schemaName") String schemaName,
            @JsonProperty("name") String name,
            @JsonProperty("sqlName") String sqlName,
            @JsonProperty("labels") List<String> labels) {
        this.schemaName = schemaName;
        this.name = name;
        this.sqlName = sqlName;
        this.labels = List.copyOf(labels);
        labels.forEach(label -> indexesByLabel.put(label, indexesByLabel.size()));
    }

    @Override
    @JsonProperty
    public String schemaName() {
        return schemaName;
    }

    @Override
    @JsonProperty
    public String name() {
        return name;
    }

    @Override
    @JsonProperty
    public String sqlName() {
        return sqlName;
    }

    @JsonProperty
    public List<String> getLabels() {
        return labels;
    }

    public EnumType withLabels(List<String> newLabels) {
        return new EnumType(schemaName, name, sqlName, newLabels);
    }

    String parseLabel(String text) {
        if (!indexesByLabel.containsKey(text)) {
            throw new LivemirrorException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid input value for enum " + sqlName + ": \"" + text + "\"");
        }
        return text;
    }

    /** Returns the index of a stored {@code label} in the sort order. */
    public int getLabelIndex(String label) {
        Integer index = indexesByLabel.get(label);
        if (index == null) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a row has the value \"%s\", which is not a label of enum %s; retry when every source has the same definition"
                            .formatted(label, sqlName));
        }
        return index;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EnumType type
                && schemaName.equals(type.schemaName)
                && name.equals(type.name)
                && labels.equals(type.labels);
    }

    @Override
    public int hashCode() {
        return name.hashCode() * 31 + labels.size();
    }

    @Override
    public String toString() {
        return sqlName + labels;
    }
}
