package io.livemirror.sql.binder;

import io.livemirror.execution.expression.Expression;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.parser.NameReplacement;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationLookup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the names in the text of one view whose relations or columns have been renamed. */
public final class CurrentNames {
    private record Origin(QualifiedName writtenRelationName, Relation relation, String writtenName, String name) {}

    private final Map<Expression, Origin> originsByValue = new HashMap<>();
    private final List<NameReplacement> replacements = new ArrayList<>();

    CurrentNames() {}

    /** Returns the text of {@code view} with the current names, for display. */
    public static String formatQuery(Relation.View view, RelationLookup lookup) {
        BindingContext context = new BindingContext(lookup, List.of());
        ViewExpansion expansion = new ViewExpansion(context, view);
        context.openViews.addLast(expansion);
        context.bindWithInitialQueries(expansion::bindQuery);
        return NameReplacement.replaceNames(view.queryText(), expansion.currentNames.replacements);
    }

    void addColumn(QualifiedName writtenRelationName, Relation relation, String writtenName, NamedColumn column) {
        originsByValue.put(column.value(), new Origin(writtenRelationName, relation, writtenName, column.name()));
    }

    void recordRelationName(QualifiedName name, Relation relation) {
        addReplacement(
                name.position(),
                name.schemaName() == null ? List.of(name.name()) : List.of(name.schemaName(), name.name()),
                List.of(relation.schemaName(), relation.name()));
    }

    void recordColumnName(ExpressionNode.ColumnName name, NamedColumn column) {
        Origin origin = originsByValue.get(column.value());
        List<String> parts = name.parts();
        if (origin != null && origin.writtenName.equals(parts.getLast())) {
            boolean hasAlias = parts.size() == 2 && !parts.getFirst().equals(origin.writtenRelationName.name());
            addReplacement(
                    name.position(),
                    parts,
                    hasAlias
                            ? List.of(origin.name)
                            : List.of(origin.relation.schemaName(), origin.relation.name(), origin.name));
        }
    }

    private void addReplacement(int position, List<String> writtenParts, List<String> currentSuffix) {
        List<String> parts = new ArrayList<>(writtenParts);
        for (int index = 0; index < Math.min(parts.size(), currentSuffix.size()); index++) {
            parts.reversed().set(index, currentSuffix.reversed().get(index));
        }
        if (!parts.equals(writtenParts)) {
            replacements.add(new NameReplacement(position, parts));
        }
    }
}
