package io.livemirror.definition.relation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.EnumType;
import io.livemirror.definition.relation.LabelResolver.SourceEnum;
import io.livemirror.sql.binder.ViewExpansion;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The enum definitions in which the meaning of a view's constants and casts is recorded: those at its creation, and those that a
 * connector has linked to them. With any other definition the view fails (journal/bugs/j3-view-guesses-enum-values.md).
 */
public final class KnownEnums {
    private KnownEnums() {}

    /** Returns {@code view} with the current definitions of the enums that it can use, unless it has recorded any already. */
    public static ViewDefinition recordDefinitions(Catalog catalog, ViewDefinition view) {
        ViewBinding binding = view.binding();
        if (binding == null || binding.knownEnumHashes() != null) {
            return view;
        }
        List<SourceEnum> enums = listServedEnums(catalog);
        Set<String> usedNames = enums.stream()
                .filter(each -> mayUseEnum(catalog, view, each))
                .map(SourceEnum::mirroredName)
                .collect(Collectors.toSet());
        return view.withBinding(binding.withKnownEnums(enums.stream()
                .filter(each -> usedNames.contains(each.mirroredName()))
                .map(SourceEnum::type)
                .toList()));
    }

    /** Includes, with source id 0, each mirrored column's enum that no source defines, as before a connector's first reading. */
    public static List<SourceEnum> listServedEnums(Catalog catalog) {
        List<SourceEnum> enums = new ArrayList<>(LabelResolver.listSourceEnums(catalog));
        enums.removeIf(each -> !each.isServed());
        Set<String> definedNames = enums.stream().map(SourceEnum::mirroredName).collect(Collectors.toSet());
        for (TableDefinition table : catalog.tables().values()) {
            for (ColumnSchema column : table.schema().columns()) {
                if (column.type().details() instanceof EnumType type
                        && !definedNames.contains(RenamedLabel.formatTypeName(type))) {
                    enums.add(new SourceEnum(
                            0, table.schema().id(), column.id(), type, RenamedLabel.formatTypeName(type), true));
                }
            }
        }
        return enums;
    }

    /** Fails with 55000 if a source has a definition of {@code mirroredType} that {@code view} has not recorded. */
    static void requireKnownDefinitions(Catalog catalog, ViewDefinition view, EnumType mirroredType) {
        ViewBinding binding = view.binding();
        String typeName = RenamedLabel.formatTypeName(mirroredType);
        for (SourceEnum each : LabelResolver.listSourceEnums(catalog)) {
            if (binding != null
                    && each.isServed()
                    && each.mirroredName().equals(typeName)
                    && !binding.isKnownEnum(each.type())) {
                throw ViewExpansion.createOutdatedError(
                        describeDefinition(catalog, view, each) + "; migrate all shards first");
            }
        }
    }

    /** Fails with 55000 if a view in {@code reads}, whose constants have the active sources' labels, can have others on a staged source. */
    public static void requireSameStagedLabels(Catalog catalog, List<RelationRead> reads, List<String> sourceNames) {
        for (String sourceName : sourceNames) {
            SourceDefinition source = catalog.findSource(sourceName);
            if (source == null || !source.staged()) {
                continue;
            }
            for (RelationRead read : reads) {
                ViewDefinition view = catalog.findView(
                        read.relation().schemaName(), read.relation().name());
                if (view != null
                        && (view.queryText().contains("'") || view.queryText().contains("$"))) {
                    requireSameStagedLabels(catalog, view, source);
                }
            }
        }
    }

    private static void requireSameStagedLabels(Catalog catalog, ViewDefinition view, SourceDefinition source) {
        ViewBinding binding = view.binding();
        Set<SourceEnum> enums = LabelResolver.listSourceEnums(catalog);
        for (SourceEnum staged : enums) {
            if (binding != null
                    && staged.sourceId() == source.id()
                    && staged.columnId() != 0
                    && (!binding.isKnownEnum(staged.type())
                            || !binding.renamedLabels().isEmpty())
                    && mayUseEnum(catalog, view, staged)
                    && enums.stream()
                            .noneMatch(each -> each.isServed() && each.type().equals(staged.type()))) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        describeDefinition(catalog, view, staged)
                                + "; give the staged source and the active sources the same enum, or query the table");
            }
        }
    }

    private static String describeDefinition(Catalog catalog, ViewDefinition view, SourceEnum unknown) {
        return "the labels of enum %s in table \"%s\" of source \"%s\" can mean other values than when view \"%s\" was created"
                .formatted(
                        unknown.type().sqlName(),
                        Objects.requireNonNull(catalog.tables().get(unknown.tableId()))
                                .schema()
                                .name(),
                        Objects.requireNonNull(catalog.sources().get(unknown.sourceId()))
                                .name(),
                        view.name());
    }

    /** Returns whether {@code view} or a view inside it reads the column of {@code sourceEnum}, or can name its type. */
    private static boolean mayUseEnum(Catalog catalog, ViewDefinition view, SourceEnum sourceEnum) {
        ViewBinding binding = view.binding();
        if (binding == null) {
            return true;
        }
        for (ViewBinding.Reference reference : binding.references()) {
            int relationId = reference.relationIndex() < 0
                    ? 0
                    : view.referencedRelationIds().get(reference.relationIndex());
            WritableTable writable = catalog.getWorkspaces().tables().get(relationId);
            if (writable != null
                    && writable.getSchema().columns().stream()
                            .anyMatch(column -> column.type().details() instanceof EnumType type
                                    && RenamedLabel.formatTypeName(type).equals(sourceEnum.mirroredName()))) {
                return true;
            }
            ViewDefinition inner = catalog.views().get(relationId);
            if (inner != null
                    ? mayUseEnum(catalog, inner, sourceEnum)
                    : relationId == sourceEnum.tableId()
                            && reference.columns().stream()
                                    .map(column -> column.getTarget(sourceEnum.sourceId()))
                                    .anyMatch(target -> target.id() == sourceEnum.columnId()
                                            || Objects.equals(target.backfillId(), sourceEnum.columnId()))) {
                return true;
            }
        }
        return mayNameType(binding, view.queryText(), sourceEnum.type());
    }

    /** Returns whether a cast in {@code queryText} can mean {@code type}. */
    public static boolean mayNameType(ViewBinding binding, String queryText, EnumType type) {
        return mayHaveName(queryText, type.name())
                || binding.renamedTypes().stream()
                        .anyMatch(rename -> rename.current().hasName(type.schemaName(), type.name()));
    }

    public static boolean mayHaveName(String queryText, String name) {
        return queryText.toLowerCase(Locale.ROOT).contains(name.toLowerCase(Locale.ROOT))
                || name.contains("\"")
                || queryText.contains("&\"");
    }
}
