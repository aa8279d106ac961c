package io.livemirror.core.type;

import java.util.List;
import java.util.stream.Collectors;

/** Marks a {@code smallint[]} that a result shows as PostgreSQL's {@code int2vector}, whose text SQLAlchemy parses. No stored column has it. */
public record SmallintVector() implements TypeDetails {
    public static final String NAME = "int2vector";
    public static final int OID = 22;
    public static final DataType TYPE = DataType.ofArray(DataType.SMALLINT).withDetails(new SmallintVector());

    static String formatValue(List<?> elements) {
        return elements.stream().map(String::valueOf).collect(Collectors.joining(" "));
    }
}
