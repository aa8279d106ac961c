package io.livemirror.sql.parser;

import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.AlterDefaultPrivileges;
import io.livemirror.sql.ast.DefinitionStatement.GrantMembership;
import io.livemirror.sql.ast.DefinitionStatement.GrantTarget;
import io.livemirror.sql.ast.DefinitionStatement.Privilege;
import io.livemirror.sql.ast.DefinitionStatement.ReassignOwned;
import io.livemirror.sql.ast.QualifiedName;
import java.util.List;
import java.util.Locale;

/** Parses GRANT, REVOKE, ALTER DEFAULT PRIVILEGES and REASSIGN OWNED, each after its leading keywords. */
final class PrivilegeParser {
    private final TokenStream tokens;

    PrivilegeParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    String readRoleName() {
        return tokens.acceptAny("current_user", "current_role")
                ? DefinitionStatement.CURRENT_USER
                : tokens.readIdentifier();
    }

    List<QualifiedName> readObjectNames(boolean allowsSchema) {
        return tokens.readList(() -> {
            int position = tokens.getPosition();
            return allowsSchema
                    ? tokens.readQualifiedName()
                    : new QualifiedName(null, tokens.readIdentifier(), position);
        });
    }

    DefinitionStatement parseGrant(boolean isRevoke) {
        List<Privilege> privileges = readPrivileges();
        if (tokens.isAt("to") || tokens.isAt("from")) {
            return new GrantMembership(
                    isRevoke, privileges.stream().map(Privilege::name).toList(), readGrantees(isRevoke));
        }
        tokens.expect("on");
        boolean isTableName = tokens.peekToken(1).is("to")
                || tokens.peekToken(1).is("from")
                || tokens.peekToken(1).kind() == Token.Kind.PUNCTUATION;
        GrantTarget target = isTableName ? GrantTarget.TABLE : tokens.acceptEnum(GrantTarget.class);
        if (target == null) {
            throw tokens.createUnsupportedClause("a privilege on");
        }
        return new DefinitionStatement.Grant(
                isRevoke, privileges, target, readObjectNames(target == GrantTarget.TABLE), readGrantees(isRevoke));
    }

    DefinitionStatement parseDefaultPrivileges() {
        List<String> creatorNames = List.of();
        List<QualifiedName> schemaNames = List.of();
        while (!tokens.isAt("grant") && !tokens.isAt("revoke")) {
            if (tokens.accept("for", "role") || tokens.accept("for", "user")) {
                creatorNames = tokens.readList(this::readRoleName);
            } else {
                tokens.expect("in", "schema");
                schemaNames = readObjectNames(false);
            }
        }
        boolean isRevoke = tokens.readToken().is("revoke");
        List<Privilege> privileges = readPrivileges();
        tokens.expect("on");
        if (!tokens.accept("tables")) {
            throw tokens.createUnsupportedClause("a default privilege on");
        }
        return new AlterDefaultPrivileges(
                creatorNames,
                new DefinitionStatement.Grant(
                        isRevoke, privileges, GrantTarget.ALL_TABLES_IN_SCHEMA, schemaNames, readGrantees(isRevoke)));
    }

    DefinitionStatement parseReassignment() {
        List<String> roleNames = tokens.readList(this::readRoleName);
        tokens.expect("to");
        return new ReassignOwned(roleNames, readRoleName());
    }

    private List<Privilege> readPrivileges() {
        if (tokens.peekToken(1).is("option")) {
            throw tokens.createUnsupportedClause("revoking the option");
        }
        return tokens.readList(() -> {
            String name = tokens.accept("all", "privileges") ? "all" : tokens.readLabel();
            return new Privilege(name, tokens.readOptionalColumnNames());
        });
    }

    private List<String> readGrantees(boolean isRevoke) {
        tokens.expect(isRevoke ? "from" : "to");
        List<String> roleNames = tokens.readList(() -> {
            tokens.accept("group");
            return readRoleName();
        });
        if (tokens.accept("with")) {
            throw tokens.createUnsupported("WITH " + tokens.peekToken().text().toUpperCase(Locale.ROOT) + " OPTION");
        }
        if (tokens.isAt("granted")) {
            throw tokens.createUnsupported("GRANTED BY");
        }
        if (isRevoke) {
            tokens.acceptAny("cascade", "restrict");
        }
        return roleNames;
    }
}
