package io.livemirror.definition.ddl;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.security.ScramVerifier;
import io.livemirror.definition.setting.Setting;
import io.livemirror.definition.setting.Settings;
import io.livemirror.sql.ast.DefinitionStatement.AlterRole;
import io.livemirror.sql.ast.DefinitionStatement.AlterRoleSetting;
import io.livemirror.sql.ast.DefinitionStatement.CreateRole;
import io.livemirror.sql.ast.DefinitionStatement.GrantMembership;
import io.livemirror.sql.ast.DefinitionStatement.RoleOptions;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** CREATE ROLE and ALTER ROLE. */
public final class RoleStatements {
    private static final Set<String> RESERVED_NAMES = Set.of("public", "none", "current_user", "session_user");

    private RoleStatements() {}

    static CatalogChange compileCreate(CreateRole create, RoleDefinition currentRole) {
        String name = create.name();
        if (name.startsWith("pg_") || RESERVED_NAMES.contains(name)) {
            throw new LivemirrorException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
        }
        String verifier = createVerifier(create.options().password());
        return new CatalogChange("CREATE ROLE", (editor, notices) -> {
            if (editor.getCatalog().findRole(name) != null) {
                CatalogObjects.reportDuplicate(SqlState.DUPLICATE_OBJECT, "role", name, false, notices);
            }
            RoleDefinition role =
                    new RoleDefinition(editor.allocateId(), name, false, false, null, Map.of(), List.of());
            editor.putRole(applyOptions(role, create.options(), verifier));
            compileMembership(new GrantMembership(false, create.groupNames(), List.of(name)), currentRole)
                    .edit()
                    .apply(editor, notices);
        });
    }

    static CatalogChange compileMembership(GrantMembership grant, RoleDefinition currentRole) {
        return new CatalogChange(grant.isRevoke() ? "REVOKE ROLE" : "GRANT ROLE", (editor, _) -> {
            for (String groupName : grant.groupNames()) {
                for (String memberName : grant.memberNames()) {
                    Catalog catalog = editor.getCatalog();
                    RoleDefinition group = CatalogObjects.resolveRole(catalog, groupName, currentRole);
                    RoleDefinition member = CatalogObjects.resolveRole(catalog, memberName, currentRole);
                    if (!grant.isRevoke() && new RoleRights(catalog, group).isMemberOf(member.id())) {
                        throw new LivemirrorException(
                                SqlState.INVALID_GRANT_OPERATION,
                                "role \"%s\" is a member of role \"%s\"".formatted(group.name(), member.name()));
                    }
                    editor.updateAccess(access -> access.withMembership(
                            new AccessControl.Membership(group.id(), member.id()), !grant.isRevoke()));
                }
            }
        });
    }

    static CatalogChange compileAlter(AlterRole alter) {
        String verifier = createVerifier(alter.options().password());
        return new CatalogChange("ALTER ROLE", (editor, _) -> {
            editor.putRole(
                    applyOptions(CatalogObjects.getRole(editor.getCatalog(), alter.name()), alter.options(), verifier));
            requireAdministrator(editor.getCatalog());
        });
    }

    static CatalogChange compileSetting(AlterRoleSetting alter, ZoneId timeZone) {
        Setting<?> setting = alter.settingName() == null ? null : Settings.getSetting(alter.settingName());
        String value =
                setting == null || alter.value() == null ? null : setting.normalizeValue(alter.value(), timeZone);
        if (value != null && Settings.ROLE.equals(setting)) {
            throw LivemirrorException.createUnsupported("ALTER ROLE SET role");
        }
        return new CatalogChange("ALTER ROLE", (editor, _) -> {
            RoleDefinition role = CatalogObjects.getRole(editor.getCatalog(), alter.name());
            Map<String, String> settings = new HashMap<>(role.settings());
            if (setting == null) {
                settings.clear();
            } else if (value == null) {
                settings.keySet()
                        .removeIf(
                                key -> setting.equals(Settings.findStoredSetting(key)) || key.equals(setting.getKey()));
            } else {
                settings.put(setting.getKey(), value);
            }
            // Any role can run this statement on itself, and every node holds the catalog in memory.
            if (settings.size() > Settings.listSettings().size()) {
                throw new LivemirrorException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "a role can have at most " + Settings.listSettings().size() + " settings");
            }
            editor.putRole(new RoleDefinition(
                    role.id(),
                    role.name(),
                    role.administrator(),
                    role.canLogin(),
                    role.scramVerifier(),
                    settings,
                    role.grants()));
        });
    }

    public static boolean hasAdministratorWithPassword(Catalog catalog) {
        return catalog.roles().values().stream()
                .anyMatch(role -> role.administrator() && role.canLogin() && role.scramVerifier() != null);
    }

    static void requireAdministrator(Catalog catalog) {
        if (catalog.roles().values().stream().noneMatch(role -> role.administrator() && role.canLogin())) {
            throw new LivemirrorException(
                    SqlState.OBJECT_IN_USE, "the cluster must keep at least one superuser that can log in");
        }
    }

    private static RoleDefinition applyOptions(RoleDefinition role, RoleOptions options, @Nullable String verifier) {
        return new RoleDefinition(
                role.id(),
                role.name(),
                Objects.requireNonNullElse(options.superuser(), role.administrator()),
                Objects.requireNonNullElse(options.login(), role.canLogin()),
                options.password() == null ? role.scramVerifier() : verifier,
                role.settings(),
                role.grants());
    }

    /** Accepts clear text, or the verifier that psql's {@code \password} computes on the client. */
    private static @Nullable String createVerifier(@Nullable String password) {
        if (password == null || password.isEmpty()) {
            return null;
        }
        if (password.matches("md5[0-9a-f]{32}")) {
            throw LivemirrorException.createUnsupported("an MD5 password");
        }
        boolean isVerifier = password.startsWith(ScramVerifier.PREFIX);
        return (isVerifier ? ScramVerifier.parse(password) : ScramVerifier.fromPassword(password)).format();
    }
}
