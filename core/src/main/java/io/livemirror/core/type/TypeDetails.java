package io.livemirror.core.type;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a {@link DataType} takes from the source's catalog, beyond its kind and modifiers. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "@kind")
@JsonSubTypes({
    @JsonSubTypes.Type(value = EnumType.class, name = "enum"),
    @JsonSubTypes.Type(value = OpaqueType.class, name = "opaque"),
    @JsonSubTypes.Type(value = MoneyFormat.class, name = "money"),
    @JsonSubTypes.Type(value = Collation.class, name = "collation"),
    @JsonSubTypes.Type(value = SmallintVector.class, name = SmallintVector.NAME)
})
public sealed interface TypeDetails permits NamedType, MoneyFormat, Collation, SmallintVector {}
