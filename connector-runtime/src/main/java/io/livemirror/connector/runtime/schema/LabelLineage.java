package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.EnumType;
import io.livemirror.definition.ddl.EnumColumns;
import io.livemirror.definition.ddl.ReusedLabels;
import io.livemirror.definition.relation.KnownEnums;
import io.livemirror.definition.relation.LabelResolver;
import io.livemirror.definition.relation.LabelResolver.SourceEnum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records a source's renamed enum values in the views whose constants can name them, and in the writable tables. Repeating a reading changes nothing. */
final class LabelLineage {
    private LabelLineage() {}

    /** One reading of an enum, with the OIDs of its values in sort order. */
    private record Reading(EnumType type, List<String> oids) {}

    /** Call it before the reading changes the source's bindings. */
    static void updateViews(Input input, CatalogEditor editor) {
        recordInitialDefinitions(editor);
        Catalog catalog = editor.getCatalog();
        Map<Integer, PublishedTable> tables = AffectedTables.mapTablesByOid(input.publication());
        // The mappings of another server have none of the tables' OIDs, and their other OIDs mean nothing.
        if (catalog.views().isEmpty()
                || input.mappings().values().stream()
                        .noneMatch(
                                mapping -> tables.containsKey(mapping.source().oid()))) {
            return;
        }
        Set<SourceEnum> enums = LabelResolver.listSourceEnums(catalog);
        Set<EnumType> ownTypes = listOwnTypes(input, enums);
        boolean isStaged =
                Objects.requireNonNull(catalog.sources().get(input.sourceId())).staged();
        List<Reading> savedReadings =
                listReadings(input.mappings().values().stream().map(TableMapping::source));
        List<Reading> readings = listReadings(tables.values().stream());
        Set<EnumType> allTypes = Stream.concat(
                        enums.stream().map(SourceEnum::type), readings.stream().map(Reading::type))
                .collect(Collectors.toSet());
        for (Reading current : readings) {
            Reading previous = ownTypes.contains(current.type) ? null : findPrevious(current, savedReadings, ownTypes);
            if (previous == null || previous.type.equals(current.type)) {
                continue;
            }
            for (ViewDefinition view : editor.getCatalog().views().values()) {
                ViewBinding binding = view.binding();
                if (binding != null && binding.isKnownEnum(previous.type)) {
                    List<EnumType> servedTypes = listKnownServedTypes(binding, enums);
                    List<RenamedLabel> history = new ArrayList<>(binding.renamedLabels());
                    if (!isStaged
                            && ownTypes.contains(previous.type)
                            && !TypeLineage.hasSameName(previous.type, current.type)) {
                        removeOutdatedEntries(history, current.type, enums);
                    }
                    Stream.concat(
                                    binding.renamedLabels().stream().map(RenamedLabel::label),
                                    previous.type.getLabels().stream()
                                            .filter(label -> mayHaveConstant(view.queryText(), label)))
                            .distinct()
                            .forEach(constant ->
                                    followConstant(history, constant, previous, current, servedTypes, isStaged));
                    // A definition that no source has any more lacks the entry of a constant that is renamed for the
                    // first time.
                    if (binding.knownEnumHashes() != null
                            && countConstants(history) > countConstants(binding.renamedLabels())) {
                        binding = binding.withKnownEnums(Stream.concat(
                                        KnownEnums.listServedEnums(catalog).stream()
                                                .map(SourceEnum::type),
                                        Stream.concat(Stream.of(previous), readings.stream())
                                                .map(Reading::type))
                                .distinct()
                                .filter(binding::isKnownEnum)
                                .toList());
                    }
                    // Casts do not follow a staged source's rename of the type.
                    if (!isStaged
                            || TypeLineage.hasSameName(previous.type, current.type)
                            || !KnownEnums.mayNameType(binding, view.queryText(), current.type)) {
                        binding = binding.withAddedKnownEnum(current.type);
                    }
                    // A table that cannot be loaded repeats its change in every reading.
                    if (!isStaged && ownTypes.contains(previous.type)) {
                        history.sort(
                                Comparator.comparing(entry -> entry.matchesDefinition(current.type, entry.label())));
                        binding = TypeLineage.followType(
                                binding, view.queryText(), previous.type, current.type, allTypes);
                    }
                    editor.putView(view.withBinding(binding.withRenamedLabels(history)));
                }
            }
        }
        for (TableMapping mapping : input.mappings().values()) {
            PublishedTable table = tables.get(mapping.source().oid());
            for (PublishedColumn old : mapping.source().columns()) {
                if (isStaged || table == null) {
                    continue;
                }
                for (PublishedColumn column : listSuccessors(old, table)) {
                    if (!column.enumLabels().equals(old.enumLabels())) {
                        followColumn(editor, input, mapping, old, column, savedReadings, enums);
                    }
                }
            }
        }
    }

    /** Makes the writable tables follow the edit of the mirrored tables of {@code before}. */
    static void updateWritableTables(Input input, Catalog before, CatalogEditor editor) {
        List<EnumColumns.Migration> migrations = listMigrations(input, before);
        List<EnumColumns.Migration> mergedMigrations =
                ReusedLabels.updateRenames(before, editor, input.sourceId(), migrations);
        List<WritableTable> writableTables = before.getWorkspaces().tables().values().stream()
                .filter(EnumColumns::hasEnum)
                .toList();
        if (!writableTables.isEmpty()) {
            EnumColumns columns = new EnumColumns(before, editor.getCatalog(), migrations, mergedMigrations);
            writableTables.forEach(table -> editor.putWritableTable(columns.followEnums(table)));
        }
    }

    private static List<EnumColumns.Migration> listMigrations(Input input, Catalog before) {
        Map<Integer, PublishedTable> tables = AffectedTables.mapTablesByOid(input.publication());
        Set<EnumType> ownTypes = listOwnTypes(input, LabelResolver.listSourceEnums(before));
        List<Reading> savedReadings = listReadings(input.mappings().values().stream()
                .map(TableMapping::source)
                .filter(table -> tables.containsKey(table.oid())));
        List<EnumColumns.Migration> migrations = new ArrayList<>();
        for (Reading current : listReadings(tables.values().stream())) {
            if (!ownTypes.contains(current.type)) {
                Reading previous = findPrevious(current, savedReadings, ownTypes);
                Map<String, String> renamedLabels = new HashMap<>();
                for (String label : previous.type.getLabels()) {
                    int index = current.oids.indexOf(findOid(previous, label));
                    if (index >= 0 && !current.type.getLabels().get(index).equals(label)) {
                        renamedLabels.put(label, current.type.getLabels().get(index));
                    }
                }
                migrations.add(new EnumColumns.Migration(previous.type, current.type, renamedLabels));
            }
        }
        return migrations;
    }

    private static Set<EnumType> listOwnTypes(Input input, Set<SourceEnum> enums) {
        return enums.stream()
                .filter(each -> each.sourceId() == input.sourceId())
                .map(SourceEnum::type)
                .collect(Collectors.toSet());
    }

    /** Handles the views from below feature level 3. After release 0.2.0, the catalog has enums only from the first reading on. */
    private static void recordInitialDefinitions(CatalogEditor editor) {
        Catalog catalog = editor.getCatalog();
        for (ViewDefinition view : catalog.views().values()) {
            ViewDefinition recorded = KnownEnums.recordDefinitions(catalog, view);
            if (!recorded.equals(view) && !KnownEnums.listServedEnums(catalog).isEmpty()) {
                editor.putView(recorded);
            }
        }
    }

    private static List<EnumType> listKnownServedTypes(ViewBinding binding, Set<SourceEnum> enums) {
        return enums.stream()
                .filter(SourceEnum::isServed)
                .map(SourceEnum::type)
                .distinct()
                .filter(binding::isKnownEnum)
                .toList();
    }

    private static long countConstants(List<RenamedLabel> history) {
        return history.stream().map(RenamedLabel::label).distinct().count();
    }

    /** Follows a conversion or a backfill of {@code old} to {@code column}, of which at least one is an enum. */
    private static void followColumn(
            CatalogEditor editor,
            Input input,
            TableMapping mapping,
            PublishedColumn old,
            PublishedColumn column,
            List<Reading> savedReadings,
            Set<SourceEnum> enums) {
        Reading previous = findReading(old);
        Reading current = findReading(column);
        if (previous != null && current != null && !Collections.disjoint(previous.oids, current.oids)) {
            return;
        }
        Catalog before = editor.getCatalog();
        EnumConversion conversion = new EnumConversion(
                input.sourceId(),
                TableReplacement.findCurrentId(before, mapping.tableId()),
                mapping.columnIds().getOrDefault(old.number(), 0),
                previous == null ? null : previous.type,
                current == null ? null : current.type,
                current == null ? List.of() : listKnownTypes(current, savedReadings, enums));
        boolean isBackfill = column.number() != old.number();
        if (previous != null && current != null && !isBackfill) {
            TypeLineage.followConversion(editor, mapping.tableId(), current.type);
        }
        if (previous == null
                || current == null
                || isBackfill
                || !conversion.knownTypes().isEmpty()) {
            conversion.updateViews(editor);
        } else if (!TypeLineage.hasSameName(previous.type, current.type)) {
            followConversion(editor, previous, current.type, enums);
        }
        TableBinding binding = before.bindings().getOrigin(conversion.tableId()).findBinding(input.sourceId());
        TableBinding.Column bound =
                binding == null || conversion.columnId() == 0 ? null : binding.findColumn(conversion.columnId());
        // Otherwise the catalog has this reading already, or the mapping is from release 0.2.0.
        if (bound != null && (bound.type().equals(old.type()) || !bound.type().equals(column.type()))) {
            int successorId = isBackfill ? mapping.columnIds().getOrDefault(column.number(), 0) : 0;
            conversion.updateKnownEnums(
                    before, editor, () -> hasUnchangedLabels(input, mapping, old, successorId), successorId);
        }
    }

    /** Returns whether the enum of {@code old} still has its labels, or the column {@code successorId} is a mirrored copy. */
    private static boolean hasUnchangedLabels(Input input, TableMapping mapping, PublishedColumn old, int successorId) {
        Set<String> labels = new HashSet<>(input.sizes().keptEnumLabels());
        labels.addAll(PublishedTable.listEnumLabels(input.publication().tables()));
        // DivergedMappings negates an OID that the server can have reused.
        return old.enumLabels().stream().allMatch(entry -> labels.contains(entry.replaceFirst("^-", "")))
                || (successorId != 0
                        && mapping.isLoaded()
                        && input.copyFinder()
                                .findCopies(
                                        mapping.tableId(),
                                        mapping.findFilledColumnId(old.number()),
                                        Set.of(successorId))
                                .contains(successorId));
    }

    /** Returns the columns that the views of {@code old} can read from now on. A backfilled one can get its name later. */
    private static List<PublishedColumn> listSuccessors(PublishedColumn old, PublishedTable table) {
        PublishedColumn column = table.findColumn(old.number());
        if (column != null) {
            return List.of(column);
        }
        List<PublishedColumn> namesakes = table.columns().stream()
                .filter(each -> each.name().equals(old.name()))
                .toList();
        return !namesakes.isEmpty() || old.enumLabels().isEmpty()
                ? namesakes
                : table.columns().stream()
                        .filter(each -> each.number() > old.number()
                                && !each.enumLabels().isEmpty())
                        .toList();
    }

    /** Returns the definitions under which the mirror has had the enum before this reading. */
    private static List<EnumType> listKnownTypes(Reading current, List<Reading> savedReadings, Set<SourceEnum> enums) {
        return Stream.concat(
                        savedReadings.stream()
                                .filter(saved -> !Collections.disjoint(saved.oids, current.oids))
                                .map(Reading::type),
                        enums.stream().map(SourceEnum::type).filter(current.type::equals))
                .toList();
    }

    /** Removes what another enum has left under the name that {@code type} takes, unless a source's definition needs it. */
    private static void removeOutdatedEntries(List<RenamedLabel> history, EnumType type, Set<SourceEnum> enums) {
        List<EnumType> namesakes = enums.stream()
                .map(SourceEnum::type)
                .filter(each -> TypeLineage.hasSameName(each, type))
                .distinct()
                .toList();
        List<RenamedLabel> entries = List.copyOf(history);
        history.removeIf(entry -> entry.typeName().equals(RenamedLabel.formatTypeName(type))
                && namesakes.stream()
                        .allMatch(each -> !entry.matchesDefinition(each, entry.label())
                                && (!canHaveLabel(each, LabelResolver.findLabel(entries, each, entry.label()))
                                        || entries.stream()
                                                .anyMatch(other -> other.matchesDefinition(each, entry.label())))));
    }

    /** A column's conversion to the new enum {@code type} keeps the labels, also those that constants have got by a rename. */
    private static void followConversion(CatalogEditor editor, Reading previous, EnumType type, Set<SourceEnum> enums) {
        Reading converted = new Reading(
                type,
                type.getLabels().stream().map(label -> findOid(previous, label)).toList());
        for (ViewDefinition view : editor.getCatalog().views().values()) {
            ViewBinding binding = view.binding();
            if (binding != null && binding.isKnownEnum(previous.type)) {
                List<EnumType> servedTypes = listKnownServedTypes(binding, enums);
                List<RenamedLabel> history = new ArrayList<>(binding.renamedLabels());
                binding.renamedLabels().stream()
                        .map(RenamedLabel::label)
                        .distinct()
                        .forEach(
                                constant -> followConstant(history, constant, previous, converted, servedTypes, false));
                editor.putView(view.withBinding(binding.withRenamedLabels(history)));
            }
        }
    }

    /** Returns the catalog's definition of the enum. It is newer than the saved readings if the connector stopped after its edit. */
    private static Reading findPrevious(Reading current, List<Reading> savedReadings, Set<EnumType> ownTypes) {
        List<Reading> readings = Stream.concat(savedReadings.stream(), Stream.of(current))
                .filter(reading -> !Collections.disjoint(reading.oids, current.oids))
                .toList();
        for (Reading reading : readings) {
            if (ownTypes.contains(reading.type)) {
                return reading;
            }
        }
        Set<String> names = readings.stream()
                .map(reading -> RenamedLabel.formatTypeName(reading.type))
                .collect(Collectors.toSet());
        // Values are never dropped or reordered, so definitions of one size have the same OIDs.
        return ownTypes.stream()
                .filter(type -> readings.size() > 1 && names.contains(RenamedLabel.formatTypeName(type)))
                .map(type -> new Reading(
                        type,
                        readings.stream()
                                .map(Reading::oids)
                                .filter(oids -> oids.size() == type.getLabels().size())
                                .findFirst()
                                .orElseGet(() -> listUnchangedOids(type, readings.getFirst(), current))))
                .findFirst()
                .orElse(readings.getFirst());
    }

    /** Returns the OID that each label of {@code type} has in both readings, or an empty string. */
    private static List<String> listUnchangedOids(EnumType type, Reading saved, Reading current) {
        return type.getLabels().stream()
                .map(label -> findOid(saved, label).equals(findOid(current, label)) ? findOid(saved, label) : "")
                .toList();
    }

    private static String findOid(Reading reading, String label) {
        int index = reading.type.getLabels().indexOf(label);
        return index < 0 ? "" : reading.oids.get(index);
    }

    private static void followConstant(
            List<RenamedLabel> history,
            String constant,
            Reading previous,
            Reading current,
            List<EnumType> servedTypes,
            boolean isStaged) {
        String oldLabel = LabelResolver.findLabel(history, previous.type, constant);
        if (!canHaveLabel(previous.type, oldLabel)) {
            return;
        }
        int index = oldLabel == null ? -1 : current.oids.indexOf(findOid(previous, oldLabel));
        String label = index < 0 ? null : current.type.getLabels().get(index);
        if (Objects.equals(label, oldLabel)
                && history.stream().noneMatch(entry -> entry.label().equals(constant))) {
            return;
        }
        // A new entry must not change the label in a definition that a source has now.
        history.addAll(Stream.concat(Stream.of(previous.type), servedTypes.stream())
                .distinct()
                .filter(type ->
                        TypeLineage.hasSameName(type, previous.type) || TypeLineage.hasSameName(type, current.type))
                .filter(type -> canHaveLabel(type, LabelResolver.findLabel(history, type, constant)))
                .map(type -> RenamedLabel.of(type, constant, LabelResolver.findLabel(history, type, constant)))
                .filter(entry -> !history.contains(entry))
                .toList());
        RenamedLabel followed = RenamedLabel.of(current.type, constant, label);
        if (history.stream().noneMatch(entry -> entry.matchesDefinition(current.type, constant))) {
            history.add(isStaged ? 0 : history.size(), followed);
        } else if (!history.contains(followed) && !isStaged) {
            // The constant has meant different values on two sources.
            history.replaceAll(entry -> entry.matchesDefinition(current.type, constant)
                    ? RenamedLabel.of(current.type, constant, null)
                    : entry);
        }
    }

    static boolean canHaveLabel(EnumType type, @Nullable String label) {
        return label == null || type.getLabels().contains(label);
    }

    /** A constant can spell its label with escapes. */
    private static boolean mayHaveConstant(String queryText, String label) {
        return queryText.contains(label) || label.contains("'") || queryText.contains("\\") || queryText.contains("&'");
    }

    private static List<Reading> listReadings(Stream<PublishedTable> tables) {
        Map<List<Object>, Reading> readings = new LinkedHashMap<>();
        tables.flatMap(table -> table.columns().stream()).forEach(column -> {
            if (column.type().details() instanceof EnumType type
                    && !column.enumLabels().isEmpty()) {
                readings.computeIfAbsent(
                        List.of(type, column.enumLabels()), _ -> createReading(type, column.enumLabels()));
            }
        });
        return List.copyOf(readings.values());
    }

    private static @Nullable Reading findReading(PublishedColumn column) {
        return column.type().details() instanceof EnumType type
                        && !column.enumLabels().isEmpty()
                ? createReading(type, column.enumLabels())
                : null;
    }

    private static Reading createReading(EnumType type, List<String> enumLabels) {
        Map<String, String> oidsByLabel = new HashMap<>();
        enumLabels.stream().map(entry -> entry.split(":", 2)).forEach(parts -> oidsByLabel.put(parts[1], parts[0]));
        return new Reading(
                type,
                type.getLabels().stream()
                        .map(label -> Objects.requireNonNull(oidsByLabel.get(label)))
                        .toList());
    }
}
