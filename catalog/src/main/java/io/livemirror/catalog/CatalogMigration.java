package io.livemirror.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** Rewrites the JSON of earlier catalog formats. */
final class CatalogMigration {
    private CatalogMigration() {}

    /** Formats 1 and 2 had one connector, and fields that were named after it. Returns the modified {@code catalog}. */
    static JsonNode convertOrigins(JsonNode catalog) {
        for (JsonNode source : catalog.path("sources")) {
            if (source instanceof ObjectNode fields && fields.remove("postgres") instanceof ObjectNode origin) {
                origin.put("connectorName", "postgres");
                origin.withObjectProperty("options").set("publication", origin.remove("publicationName"));
                origin.set("ownerId", origin.remove("slotOwnerId"));
                origin.put("generation", origin.path("slotGeneration").asInt()).remove("slotGeneration");
                fields.set("origin", origin);
            }
        }
        return catalog;
    }
}
