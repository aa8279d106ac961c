package io.livemirror.connector.postgres.schema;

import io.livemirror.connector.postgres.source.ServerIdentity;
import java.util.Map;

/** What a new leader needs, besides the saved LSN, to continue a source. Tables are keyed by their name on the source. */
public record MappingState(int formatVersion, ServerIdentity identity, Map<String, TableMapping> tables) {
    static final int FORMAT_VERSION = 3;

    public MappingState(ServerIdentity identity, Map<String, TableMapping> tables) {
        this(FORMAT_VERSION, identity, tables);
    }
}
