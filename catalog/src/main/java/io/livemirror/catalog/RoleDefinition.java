package io.livemirror.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A user and its rights.
 *
 * @param administrator whether the role has every right
 * @param scramVerifier the password in PostgreSQL's stored SCRAM-SHA-256 format
 * @param settings the values of ALTER ROLE SET
 */
public record RoleDefinition(
        int id,
        String name,
        boolean administrator,
        boolean canLogin,
        @Nullable String scramVerifier,
        Map<String, String> settings,
        List<Grant> grants) {
    /** The id of the entry that holds the grants to PUBLIC. It exists from the first of them. */
    public static final int PUBLIC_ID = 0;

    public static final RoleDefinition EMPTY_PUBLIC =
            new RoleDefinition(PUBLIC_ID, "public", false, false, null, Map.of(), List.of());

    public RoleDefinition {
        settings = Map.copyOf(settings);
        grants = List.copyOf(grants);
    }

    /** Returns whether {@code successor}, which is null for a dropped role, has this role's password and all its rights. */
    boolean isCoveredBy(@Nullable RoleDefinition successor) {
        return successor != null
                && (successor.administrator || !administrator)
                && (successor.canLogin || !canLogin)
                && Objects.equals(successor.scramVerifier, scramVerifier)
                && (successor.grants.equals(grants)
                        || Set.copyOf(successor.grants).containsAll(grants));
    }

    public RoleDefinition withScramVerifier(String verifier) {
        return new RoleDefinition(id, name, administrator, canLogin, verifier, settings, grants);
    }

    public RoleDefinition withGrants(List<Grant> newGrants) {
        return new RoleDefinition(id, name, administrator, canLogin, scramVerifier, settings, newGrants);
    }

    public RoleDefinition withoutObject(int objectId) {
        return grants.stream().anyMatch(grant -> grant.objectId() == objectId)
                ? withGrants(grants.stream()
                        .filter(grant -> grant.objectId() != objectId)
                        .toList())
                : this;
    }

    public boolean canIngest(Catalog catalog, int sourceId) {
        return new RoleRights(catalog, this).hasPrivilege(sourceId, Grant.Privilege.INGEST);
    }

    @Override
    public String toString() {
        return "RoleDefinition[name=" + name + "]";
    }
}
