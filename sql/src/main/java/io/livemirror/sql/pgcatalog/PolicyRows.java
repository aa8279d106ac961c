package io.livemirror.sql.pgcatalog;

import java.util.List;
import java.util.function.BiFunction;

/** The rows of {@code pg_policy} and {@code pg_policies}. */
record PolicyRows(DatabaseMetadata metadata) {
    List<VirtualRow> listPolicies() {
        return mapPolicies((table, policy) -> new VirtualRow()
                .setValue("oid", policy.oid())
                .setValue("polname", policy.name())
                .setValue("polrelid", table.oid())
                .setValue("polcmd", policy.isForAllCommands() ? "*" : "r")
                .setValue("polpermissive", policy.isPermissive())
                .setValue("polroles", policy.roleOids())
                .setValue("polqual", "(" + policy.conditionText() + ")"));
    }

    List<VirtualRow> listDefinitions() {
        return mapPolicies((table, policy) -> new VirtualRow()
                .setValue("schemaname", table.schemaName())
                .setValue("tablename", table.name())
                .setValue("policyname", policy.name())
                .setValue("permissive", policy.isPermissive() ? "PERMISSIVE" : "RESTRICTIVE")
                .setValue("roles", policy.roleNames())
                .setValue("cmd", policy.isForAllCommands() ? "ALL" : "SELECT")
                .setValue("qual", "(" + policy.conditionText() + ")"));
    }

    private List<VirtualRow> mapPolicies(BiFunction<RelationMetadata, RelationMetadata.Policy, VirtualRow> mapper) {
        return metadata.getRelations().stream()
                .flatMap(table -> table.details().policies().stream().map(policy -> mapper.apply(table, policy)))
                .toList();
    }
}
