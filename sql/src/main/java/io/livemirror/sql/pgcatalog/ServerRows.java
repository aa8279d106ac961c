package io.livemirror.sql.pgcatalog;

import io.livemirror.sql.pgcatalog.DatabaseMetadata.Role;
import java.util.ArrayList;
import java.util.List;

/** The rows of the pg_catalog relations that describe the database, its schemas, roles and settings. */
final class ServerRows {
    static final int UTF8_ENCODING = 6;

    private static final long DEFAULT_TABLESPACE_OID = 1663;
    private static final String HIDDEN_PASSWORD = "********";

    private final CatalogSession session;
    private final DatabaseMetadata metadata;

    ServerRows(CatalogSession session) {
        this.session = session;
        this.metadata = session.getMetadata();
    }

    List<VirtualRow> listNamespaces() {
        return metadata.getSchemaNames().stream()
                .map(name -> new VirtualRow()
                        .setValue("oid", metadata.findSchemaOid(name))
                        .setValue("nspname", name)
                        .setValue(
                                "nspowner",
                                metadata.getOwner(metadata.getSchemaAccess(name))
                                        .oid())
                        .setValue(
                                "nspacl",
                                metadata.formatAccessList(
                                        metadata.getSchemaAccess(name)
                                                .withOwnerItems(
                                                        metadata.getOwner(metadata.getSchemaAccess(name))
                                                                .name(),
                                                        List.of("USAGE", "CREATE")),
                                        null)))
                .toList();
    }

    List<VirtualRow> listDatabases() {
        return List.of(new VirtualRow()
                .setValue("oid", DatabaseMetadata.DATABASE_OID)
                .setValue("datname", metadata.getDatabaseName())
                .setValue("datdba", metadata.getOwner().oid())
                .setValue("encoding", UTF8_ENCODING)
                .setValue("datlocprovider", "b")
                .setValue("datlocale", "C.UTF-8")
                .setValue("datallowconn", true)
                .setValue("datconnlimit", -1)
                .setValue("dattablespace", DEFAULT_TABLESPACE_OID)
                .setValues("C", "datcollate", "datctype"));
    }

    List<VirtualRow> listTablespaces() {
        return List.of(new VirtualRow()
                .setValue("oid", DEFAULT_TABLESPACE_OID)
                .setValue("spcname", "pg_default")
                .setValue("spcowner", metadata.getOwner().oid()));
    }

    List<VirtualRow> listRoles() {
        return metadata.getRoles().stream()
                .map(role -> new VirtualRow()
                        .setValue("oid", role.oid())
                        .setValue("rolname", role.name())
                        .setValue("rolsuper", role.isSuperuser())
                        .setValue("rolinherit", true)
                        .setValues(false, "rolcreaterole", "rolcreatedb", "rolreplication", "rolbypassrls")
                        .setValue("rolcanlogin", role.canLogin())
                        .setValue("rolconnlimit", -1)
                        .setValue("rolpassword", HIDDEN_PASSWORD)
                        .setValue("rolconfig", role.settings().isEmpty() ? null : role.settings()))
                .toList();
    }

    List<VirtualRow> listMemberships() {
        List<VirtualRow> rows = new ArrayList<>();
        for (Role member : metadata.getRoles()) {
            for (long groupOid : member.groupOids()) {
                rows.add(new VirtualRow()
                        .setValue("oid", rows.size() + 1)
                        .setValue("roleid", groupOid)
                        .setValue("member", member.oid())
                        .setValue("grantor", metadata.getOwner().oid())
                        .setValues(true, "inherit_option", "set_option"));
            }
        }
        return rows;
    }

    List<VirtualRow> listDefaultPrivileges() {
        List<VirtualRow> rows = new ArrayList<>();
        for (DatabaseMetadata.DefaultAccess entry : metadata.getDefaultAccess()) {
            String schemaName = entry.schemaName();
            rows.add(new VirtualRow()
                    .setValue("oid", rows.size() + 1)
                    .setValue("defaclrole", metadata.getOwner(entry.access()).oid())
                    .setValue("defaclnamespace", schemaName == null ? null : metadata.findSchemaOid(schemaName))
                    .setValue("defaclobjtype", "r")
                    .setValue("defaclacl", metadata.formatAccessList(entry.access(), null)));
        }
        return rows;
    }

    List<VirtualRow> listUsers() {
        return metadata.getRoles().stream()
                .filter(Role::canLogin)
                .map(role -> new VirtualRow()
                        .setValue("usename", role.name())
                        .setValue("usesysid", role.oid())
                        .setValue("usesuper", role.isSuperuser())
                        .setValues(false, "usecreatedb", "userepl", "usebypassrls")
                        .setValue("passwd", HIDDEN_PASSWORD)
                        .setValue("useconfig", role.settings().isEmpty() ? null : role.settings()))
                .toList();
    }

    List<VirtualRow> listRoleSettings() {
        return metadata.getRoles().stream()
                .filter(role -> !role.settings().isEmpty())
                .map(role -> new VirtualRow().setValue("setrole", role.oid()).setValue("setconfig", role.settings()))
                .toList();
    }

    List<VirtualRow> listSettings() {
        return session.listSettings().stream()
                .map(setting -> new VirtualRow()
                        .setValue("name", setting.name())
                        .setValue("setting", setting.value())
                        .setValue("short_desc", setting.description())
                        .setValue("context", setting.isReadOnly() ? "internal" : "user")
                        .setValue("vartype", setting.typeName())
                        .setValue("source", setting.value().equals(setting.defaultValue()) ? "default" : "session")
                        .setValue("boot_val", setting.defaultValue())
                        .setValue("pending_restart", false))
                .toList();
    }
}
