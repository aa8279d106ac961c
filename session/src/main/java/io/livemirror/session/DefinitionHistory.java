package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog version at which each name last lost its meaning, as far as this process has seen. Thread-safe. */
final class DefinitionHistory {
    private static final int MAX_NAME_COUNT = 20_000;

    /** Oldest change first. */
    private final SequencedMap<Name, Long> versionsByName = new LinkedHashMap<>();

    private final Set<Integer> onceStagedSourceIds = new HashSet<>();
    private @Nullable Catalog latest;

    /** Changes up to this version are not known. */
    private long oldestVersion;

    private enum Kind {
        RELATION,
        COLUMN,
        SOURCE,

        /** The name of a source, while it is not staged. */
        ACTIVE_SOURCE
    }

    /** {@code scope} is the name of a relation's schema, or the id of a column's table. */
    private record Name(Kind kind, Object scope, String name) {}

    synchronized void addCatalog(Catalog catalog) {
        Catalog previous = latest;
        latest = catalog;
        onceStagedSourceIds.retainAll(catalog.sources().keySet());
        catalog.sources().values().stream()
                .filter(SourceDefinition::staged)
                .forEach(source -> onceStagedSourceIds.add(source.id()));
        if (previous == null) {
            oldestVersion = catalog.definitionVersion();
        } else if (catalog.definitionVersion() > previous.version()) {
            Map<Name, Object> before = listMeanings(previous, catalog);
            Map<Name, Object> after = listMeanings(catalog, previous);
            // A new name can have had another meaning in a version that this node has not loaded.
            boolean hasGap = catalog.version() > previous.version() + 1;
            Stream.concat(
                            before.keySet().stream(),
                            after.keySet().stream().filter(name -> hasGap || name.kind == Kind.ACTIVE_SOURCE))
                    .filter(name -> !Objects.equals(before.get(name), after.get(name)))
                    .forEach(name -> versionsByName.putLast(name, catalog.definitionVersion()));
            while (versionsByName.size() > MAX_NAME_COUNT) {
                oldestVersion = versionsByName.pollFirstEntry().getValue();
            }
        }
    }

    /** Returns the meanings of the names in {@code catalog}, but not those of a table that is the same in {@code other}. */
    private static Map<Name, Object> listMeanings(Catalog catalog, Catalog other) {
        Map<Name, Object> meanings = new HashMap<>();
        catalog.tables().forEach((tableId, table) -> {
            TableSchema schema = table.schema();
            TableDefinition counterpart = other.tables().get(tableId);
            if (!table.equals(counterpart)) {
                meanings.put(
                        new Name(Kind.RELATION, schema.schemaName(), schema.name()),
                        Arrays.asList(tableId, table.referenceSourceName()));
                if (counterpart != null) {
                    schema.columns()
                            .forEach(
                                    column -> meanings.put(new Name(Kind.COLUMN, tableId, column.name()), column.id()));
                }
            }
        });
        for (ViewDefinition view : catalog.views().values()) {
            meanings.put(new Name(Kind.RELATION, view.schemaName(), view.name()), view);
        }
        for (SourceDefinition source : catalog.sources().values()) {
            meanings.put(new Name(Kind.SOURCE, "", source.name()), source.id());
            if (!source.staged()) {
                meanings.put(new Name(Kind.ACTIVE_SOURCE, "", source.name()), source.id());
            }
        }
        return meanings;
    }

    synchronized boolean wasStaged(int sourceId) {
        return onceStagedSourceIds.contains(sourceId);
    }

    /** Describes a change after {@code version} to what a query with {@code reads} and {@code options} reads, or returns null. */
    synchronized @Nullable String findChange(long version, List<RelationRead> reads, SnapshotOptions options) {
        if (version < oldestVersion) {
            return "this node does not know how the definitions have changed";
        }
        List<Name> names = new ArrayList<>();
        for (RelationRead read : reads) {
            switch (read.relation()) {
                case Relation.MirroredTable table -> {
                    TableSchema schema = table.schema();
                    names.add(new Name(Kind.RELATION, schema.schemaName(), schema.name()));
                    read.columnNames().forEach(name -> names.add(new Name(Kind.COLUMN, schema.id(), name)));
                }
                case Relation.View view -> names.add(new Name(Kind.RELATION, view.schemaName(), view.name()));
                case Relation.VirtualTable _ -> {}
            }
        }
        Stream<Name> sourceNames = options.sourceNames().isEmpty()
                ? versionsByName.keySet().stream().filter(name -> name.kind == Kind.ACTIVE_SOURCE)
                : options.sourceNames().stream().map(name -> new Name(Kind.SOURCE, "", name));
        sourceNames
                .filter(name -> !options.excludedSourceNames().contains(name.name))
                .forEach(names::add);
        return names.stream()
                .filter(name -> versionsByName.getOrDefault(name, 0L) > version)
                .findFirst()
                .map(name -> switch (name.kind) {
                    case RELATION -> "relation \"" + name.name + "\" has been replaced";
                    case COLUMN -> "column \"" + name.name + "\" has been replaced";
                    case SOURCE, ACTIVE_SOURCE -> "source \"" + name.name + "\" has been created, activated or dropped";
                })
                .orElse(null);
    }
}
