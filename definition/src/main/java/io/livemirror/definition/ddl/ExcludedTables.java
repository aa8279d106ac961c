package io.livemirror.definition.ddl;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.OmittedTables;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceOptions;
import io.livemirror.sql.parser.SqlParser;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The source option {@code excluded_tables}: the tables of its database that the mirror omits on purpose. */
public final class ExcludedTables {
    static final String OPTION = "excluded_tables";

    private ExcludedTables() {}

    /** Returns the quoted, qualified names. A name without a schema is in {@code public}. */
    public static Set<String> parseNames(Map<String, String> options) {
        String text = options.getOrDefault(OPTION, "");
        try {
            return SqlParser.parseQualifiedNames(text).stream()
                    .map(name -> BindingRegistry.formatName(
                            Objects.requireNonNullElse(name.schemaName(), "public"), name.name()))
                    .collect(Collectors.toSet());
        } catch (LivemirrorException exception) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "source option %s = '%s' is not a comma-separated list of table names: %s"
                            .formatted(OPTION, text, exception.getMessage()),
                    exception);
        }
    }

    static void requireSupport(Catalog catalog, String sourceName, boolean hasConnector) {
        if (!hasConnector) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "source \"%s\" has no connector, so %s does not apply; its client chooses the tables that it sends"
                            .formatted(sourceName, OPTION));
        }
    }

    static CatalogChange compileChange(SetSourceOptions change) {
        for (String option : change.options().keySet()) {
            if (!option.equals(OPTION)) {
                throw new LivemirrorException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "source option \"%s\" cannot be changed; expected %s".formatted(option, OPTION));
            }
        }
        Set<String> names = parseNames(change.options());
        return new CatalogChange("ALTER SOURCE", (editor, _) -> replaceNames(editor, change.name(), names));
    }

    private static void replaceNames(CatalogEditor editor, String sourceName, Set<String> names) {
        Catalog catalog = editor.getCatalog();
        SourceDefinition source = CatalogObjects.getSource(catalog, sourceName);
        requireSupport(catalog, sourceName, source.origin() != null);
        SourceOrigin origin = Objects.requireNonNull(source.origin());
        Set<String> includedNames = new HashSet<>(origin.excludedTables());
        includedNames.removeAll(names);
        editor.putSource(source.withOrigin(origin.withExcludedTables(names)));
        catalog.tables().forEach((tableId, table) -> {
            TableOrigin.Builder builder =
                    new TableOrigin.Builder(catalog.bindings().getOrigin(tableId), catalog);
            TableBinding binding = builder.bindings.get(source.id());
            boolean removesRows = binding != null && names.contains(binding.name());
            boolean addsRows =
                    binding == null && !Collections.disjoint(includedNames, OmittedTables.listNames(catalog, table));
            if (source.finished() && removesRows) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "source \"%s\" is finished, so its rows of table %s cannot be removed"
                                .formatted(sourceName, table.schema().formatName()));
            }
            if (!source.finished() && (removesRows || addsRows)) {
                builder.validFromMicros.put(source.id(), TableOrigin.UNSEEN);
                editor.putOrigin(tableId, builder.build());
            }
        });
    }
}
