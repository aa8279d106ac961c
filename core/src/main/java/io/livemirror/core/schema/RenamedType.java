package io.livemirror.core.schema;

import io.livemirror.core.type.EnumType;

/**
 * An enum that a source has renamed since a view was created with {@code schemaName} and {@code name}.
 *
 * @param current its newest definition on that source
 */
public record RenamedType(String schemaName, String name, EnumType current) {}
