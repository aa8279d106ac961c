package io.livemirror.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The catalogs that a {@link CatalogMerge} needs after their versions have become tombstones. The object
 * {@code forks/VERSION-VERSION_ID} has a catalog whose changes that stored version includes: its own, or a merged one.
 */
public record ForkRecords(ObjectStore objectStore) {
    private static final String KEY_PREFIX = "forks/";
    private static final Pattern KEY_PATTERN = Pattern.compile(KEY_PREFIX + "(\\d{12})-(\\p{XDigit}+)");

    /** Records that {@code container} includes {@code included}. It has no effect unless {@code container} gets stored. */
    public void writeRecord(Catalog container, Catalog included) throws IOException {
        String versionId = container.identity().findVersionId(0);
        if (versionId != null) {
            objectStore.putIfAbsent(
                    KEY_PREFIX + "%012d-%s".formatted(container.version(), versionId),
                    MemorySegment.ofArray(CatalogStore.encodeCatalog(redactSecrets(included))));
        }
    }

    /** Returns the recorded catalogs that the history of {@code stored} includes, with their secrets redacted. */
    List<Catalog> listIncludedCatalogs(Catalog stored) throws IOException {
        List<Catalog> catalogs = new ArrayList<>();
        for (String key : objectStore.list(KEY_PREFIX)) {
            Matcher matcher = KEY_PATTERN.matcher(key);
            long age = matcher.matches() ? stored.version() - Long.parseLong(matcher.group(1)) : -1;
            if (age >= 0 && matcher.group(2).equals(stored.identity().findVersionId(age))) {
                catalogs.add(CatalogStore.decodeCatalog(objectStore.get(key), key));
            }
        }
        return catalogs;
    }

    /** Replaces passwords and URLs by digests, so that a record does not retain them after their removal. */
    static Catalog redactSecrets(Catalog catalog) {
        SortedMap<Integer, RoleDefinition> roles = new TreeMap<>(catalog.roles());
        roles.replaceAll((_, role) ->
                role.scramVerifier() == null ? role : role.withScramVerifier(computeDigest(role.scramVerifier())));
        SortedMap<Integer, SourceDefinition> sources = new TreeMap<>(catalog.sources());
        sources.replaceAll((_, source) -> source.origin() == null
                ? source
                : source.withOrigin(source.origin()
                        .withConnectionUrl(computeDigest(source.origin().connectionUrl()))));
        return new Catalog(
                catalog.version(),
                catalog.definitionVersion(),
                catalog.clusterId(),
                catalog.identity(),
                catalog.features(),
                catalog.nextId(),
                catalog.servingReplicaCount(),
                catalog.schemaNames(),
                catalog.tables(),
                sources,
                catalog.views(),
                roles,
                catalog.nodes(),
                catalog.bindings());
    }

    private static String computeDigest(String secret) {
        return UUID.nameUUIDFromBytes(secret.getBytes(UTF_8)).toString();
    }
}
