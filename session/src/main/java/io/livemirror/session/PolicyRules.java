package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.setting.SessionSettings;
import io.livemirror.definition.setting.Settings;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Refuses the settings under which a row policy, or a view that hides rows, would not have its meaning. */
final class PolicyRules {
    private PolicyRules() {}

    static void checkSettings(
            List<RelationRead> reads,
            Catalog catalog,
            SessionSettings settings,
            Predicate<TableSchema> canReadWholeTable,
            PartialViews partialViews) {
        for (RelationRead read : reads) {
            if (!(read.relation() instanceof Relation.MirroredTable table)) {
                continue;
            }
            if (table.policies() != null && !settings.getValue(Settings.ROW_SECURITY)) {
                throw new LivemirrorException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "query would be affected by row-level security policy for table \"%s\""
                                .formatted(table.name()));
            } else if (!table.isWritable()
                    && table.referenceSourceName() == null
                    && !(settings.getValue(Settings.SNAPSHOT_SOURCES).isEmpty()
                            && settings.getValue(Settings.EXCLUDED_SOURCES).isEmpty())) {
                // A reader could otherwise hide the rows that a NOT EXISTS looks for.
                if (listPolicyTables(reads).contains(table)) {
                    throw LivemirrorException.createUnsupported(
                            "snapshot_sources, excluded_sources or Trino with a policy that reads the sharded table \"%s\""
                                    .formatted(table.name()));
                }
                if (read.isThroughView()
                        && mixesStagedSource(catalog, settings)
                        && !reads.stream().allMatch(other -> isVisible(other, canReadWholeTable))) {
                    throw LivemirrorException.createUnsupported(
                            "snapshot_sources with a staged source beside another, and a view of the sharded table \"%s\" (select the staged source alone, or grant the view's tables)"
                                    .formatted(table.name()));
                }
            }
        }
        String problem = omitsActiveSource(catalog, settings) ? partialViews.findProblem() : null;
        if (problem != null) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED, "snapshot_sources or excluded_sources " + problem);
        }
    }

    /** Returns why a query may read no late source, or null. Its newest rows could be those that hide another source's. */
    static @Nullable String findLateSourceProblem(PartialViews partialViews) {
        for (Relation.MirroredTable table : listPolicyTables(partialViews.reads())) {
            if (!table.isWritable()) {
                return "a policy reads the mirrored table \"%s\"".formatted(table.name());
            }
        }
        String problem = partialViews.findProblem();
        return problem == null ? null : "it " + problem;
    }

    /** Returns the tables that the conditions of policies read, directly or through views. */
    private static List<Relation.MirroredTable> listPolicyTables(List<RelationRead> reads) {
        Set<Relation> policyViews = new HashSet<>();
        List<Relation.MirroredTable> tables = new ArrayList<>();
        for (RelationRead read : reads) {
            if (read.isInPolicy() || (!policyViews.isEmpty() && policyViews.contains(read.enclosingView()))) {
                if (read.relation() instanceof Relation.MirroredTable table) {
                    tables.add(table);
                } else {
                    policyViews.add(read.relation());
                }
            }
        }
        return tables;
    }

    /** Trino names all sources in {@code snapshot_sources}. */
    private static boolean omitsActiveSource(Catalog catalog, SessionSettings settings) {
        List<String> selectedNames = settings.getValue(Settings.SNAPSHOT_SOURCES);
        List<String> excludedNames = settings.getValue(Settings.EXCLUDED_SOURCES);
        return catalog.sources().values().stream()
                .anyMatch(source -> !source.staged()
                        && (excludedNames.contains(source.name())
                                || !(selectedNames.isEmpty() || selectedNames.contains(source.name()))));
    }

    /** A staged source's rows can satisfy a view's joins and conditions on aggregates for the rows of another source. */
    private static boolean mixesStagedSource(Catalog catalog, SessionSettings settings) {
        List<SourceDefinition> selected = catalog.sources().values().stream()
                .filter(source -> settings.getValue(Settings.SNAPSHOT_SOURCES).contains(source.name())
                        && !settings.getValue(Settings.EXCLUDED_SOURCES).contains(source.name()))
                .toList();
        return selected.size() > 1 && selected.stream().anyMatch(SourceDefinition::staged);
    }

    private static boolean isVisible(RelationRead read, Predicate<TableSchema> canReadWholeTable) {
        return !read.isThroughView()
                || !(read.relation() instanceof Relation.MirroredTable table)
                || canReadWholeTable.test(table.schema());
    }
}
