package io.livemirror.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The row policies of one table. They apply while {@code isEnabled}, and to the table's owner only if {@code isForced}. */
public record RowSecurity(boolean isEnabled, boolean isForced, List<Policy> policies) {
    /** The schema of the hidden views. */
    public static final String SCHEMA_NAME = "pg_policy";

    public static final RowSecurity NONE = new RowSecurity(false, false, List.of());

    /**
     * A condition on the rows that some roles can read.
     *
     * @param viewId a hidden view of the table whose WHERE clause is {@code conditionText}, so that the policy follows DDL as views do
     * @param isForAllCommands only what {@code pg_policy} shows, because a role that is subject to policies cannot write
     */
    public record Policy(
            String name,
            boolean isPermissive,
            boolean isForAllCommands,
            List<Integer> roleIds,
            String conditionText,
            int viewId) {
        public Policy withView(int newViewId) {
            return new Policy(name, isPermissive, isForAllCommands, roleIds, conditionText, newViewId);
        }
    }

    public RowSecurity {
        policies = List.copyOf(policies);
    }

    public @Nullable Policy findPolicy(String name) {
        return policies.stream()
                .filter(policy -> policy.name.equals(name))
                .findFirst()
                .orElse(null);
    }

    public RowSecurity withPolicy(Policy policy) {
        return new RowSecurity(isEnabled, isForced, AccessControl.setElement(policies, policy, true));
    }

    public RowSecurity withoutView(int viewId) {
        return new RowSecurity(
                isEnabled,
                isForced,
                policies.stream().filter(policy -> policy.viewId != viewId).toList());
    }
}
