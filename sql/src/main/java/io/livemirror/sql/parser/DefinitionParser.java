package io.livemirror.sql.parser;

import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.ActivateSource;
import io.livemirror.sql.ast.DefinitionStatement.AlterRole;
import io.livemirror.sql.ast.DefinitionStatement.AlterRoleSetting;
import io.livemirror.sql.ast.DefinitionStatement.CreateRole;
import io.livemirror.sql.ast.DefinitionStatement.CreateSchema;
import io.livemirror.sql.ast.DefinitionStatement.CreateSource;
import io.livemirror.sql.ast.DefinitionStatement.CreateView;
import io.livemirror.sql.ast.DefinitionStatement.Drop;
import io.livemirror.sql.ast.DefinitionStatement.FinishSource;
import io.livemirror.sql.ast.DefinitionStatement.Grant;
import io.livemirror.sql.ast.DefinitionStatement.GrantTarget;
import io.livemirror.sql.ast.DefinitionStatement.ObjectKind;
import io.livemirror.sql.ast.DefinitionStatement.Privilege;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSource;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSourceTable;
import io.livemirror.sql.ast.DefinitionStatement.ResumeSource;
import io.livemirror.sql.ast.DefinitionStatement.RoleOptions;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceConnection;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceOptions;
import io.livemirror.sql.ast.DefinitionStatement.SourceDatabase;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.SessionStatement;
import io.livemirror.sql.ast.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the statements that define sources, views, schemas, roles and privileges. */
final class DefinitionParser {
    private final TokenStream tokens;
    private final TableDefinitionParser tables;
    private final Supplier<Statement.Select> selectParser;

    DefinitionParser(TokenStream tokens, ExpressionParser expressions, Supplier<Statement.Select> selectParser) {
        this.tokens = tokens;
        this.tables = new TableDefinitionParser(tokens, expressions);
        this.selectParser = selectParser;
    }

    /** Returns null, having read nothing, if the next statement is of another kind. */
    @Nullable
    DefinitionStatement parseStatement() {
        if (tokens.accept("create")) {
            return parseCreate();
        } else if (tokens.accept("alter")) {
            return parseAlter();
        } else if (tokens.accept("drop")) {
            return parseDrop();
        } else if (tokens.isAt("grant") || tokens.isAt("revoke")) {
            return parseGrant(tokens.readToken().is("revoke"));
        }
        return null;
    }

    private DefinitionStatement parseCreate() {
        boolean orReplace = tokens.accept("or", "replace");
        if (tokens.accept("view")) {
            return parseCreateView(orReplace);
        } else if (orReplace) {
            throw tokens.createUnsupportedClause("CREATE OR REPLACE");
        } else if (tokens.accept("table")) {
            return tables.parseCreateTable();
        } else if (tokens.accept("source")) {
            return parseCreateSource();
        } else if (tokens.accept("schema")) {
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            return new CreateSchema(tokens.readIdentifier(), ifNotExists);
        } else if (tokens.isAt("role") || tokens.isAt("user")) {
            Boolean defaultLogin = tokens.readToken().is("user") ? true : null;
            return new CreateRole(tokens.readIdentifier(), parseRoleOptions(defaultLogin));
        }
        throw tokens.createUnsupportedClause("CREATE");
    }

    private DefinitionStatement parseCreateView(boolean orReplace) {
        QualifiedName name = tokens.readQualifiedName();
        List<String> columnNames = tokens.readOptionalColumnNames();
        if (!tokens.accept("as")) {
            throw tokens.createUnsupportedClause("CREATE VIEW ...");
        }
        Token first = tokens.peekToken();
        Statement.Select select = selectParser.get();
        if (!select.stalenessHints().isEmpty()) {
            throw tokens.createUnsupported("a max_staleness hint in a view");
        }
        return new CreateView(name, orReplace, columnNames, select, tokens.getTextFrom(first));
    }

    private DefinitionStatement parseCreateSource() {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = tokens.readIdentifier();
        SourceDatabase database = null;
        Map<String, String> options = new LinkedHashMap<>();
        if (tokens.accept("from")) {
            database = new SourceDatabase(tokens.readIdentifier(), tokens.readString());
            while (!tokens.isAtStatementEnd() && !tokens.isAt("with")) {
                options.put(tokens.readIdentifier(), tokens.readOptionValue());
            }
        }
        if (tokens.accept("with")) {
            options.putAll(parseSourceOptions());
        }
        return new CreateSource(name, ifNotExists, database, options);
    }

    private Map<String, String> parseSourceOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        tokens.expect("(");
        do {
            options.put(tokens.readLabel(), tokens.accept("=") ? tokens.readOptionValue() : "true");
        } while (tokens.accept(","));
        tokens.expect(")");
        return options;
    }

    private DefinitionStatement parseAlter() {
        if (tokens.accept("table")) {
            return tables.parseAlterTable();
        } else if (tokens.accept("source")) {
            return parseAlterSource(tokens.readIdentifier());
        } else if (tokens.acceptAny("role", "user")) {
            return parseAlterRole(tokens.readIdentifier());
        }
        throw tokens.createUnsupportedClause("ALTER");
    }

    private DefinitionStatement parseAlterSource(String name) {
        if (tokens.accept("activate")) {
            return new ActivateSource(name);
        } else if (tokens.accept("finish")) {
            return new FinishSource(name, tokens.accept("force"));
        } else if (tokens.accept("connection")) {
            return new SetSourceConnection(name, tokens.readString(), tokens.accept("reload"));
        } else if (tokens.accept("resume")) {
            return new ResumeSource(name);
        } else if (tokens.accept("set")) {
            return new SetSourceOptions(name, parseSourceOptions());
        }
        tokens.expect("reload");
        return tokens.accept("table")
                ? new ReloadSourceTable(name, tokens.readQualifiedName())
                : new ReloadSource(name);
    }

    private DefinitionStatement parseAlterRole(String name) {
        if (tokens.accept("set")) {
            SessionStatement.SetSetting assignment = SessionStatementParser.parseAssignment(tokens, false);
            return new AlterRoleSetting(name, assignment.name(), assignment.value());
        } else if (tokens.accept("reset")) {
            return new AlterRoleSetting(
                    name, tokens.accept("all") ? null : SessionStatementParser.readSettingName(tokens), null);
        }
        return new AlterRole(name, parseRoleOptions(null));
    }

    private RoleOptions parseRoleOptions(@Nullable Boolean defaultLogin) {
        Boolean login = defaultLogin;
        Boolean superuser = null;
        String password = null;
        tokens.accept("with");
        while (!tokens.isAtStatementEnd()) {
            if (tokens.isAt("login") || tokens.isAt("nologin")) {
                login = tokens.readToken().is("login");
            } else if (tokens.isAt("superuser") || tokens.isAt("nosuperuser")) {
                superuser = tokens.readToken().is("superuser");
            } else if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
                password = tokens.accept("null") ? "" : tokens.readString();
            } else if (!tokens.acceptAny("nocreatedb", "nocreaterole", "noreplication", "nobypassrls", "inherit")) {
                throw tokens.createUnsupportedClause("the role option");
            }
        }
        return new RoleOptions(login, superuser, password);
    }

    private DefinitionStatement parseDrop() {
        ObjectKind kind = tokens.accept("user") ? ObjectKind.ROLE : tokens.acceptEnum(ObjectKind.class);
        if (kind == null) {
            throw tokens.createUnsupportedClause("DROP");
        }
        boolean ifExists = tokens.accept("if", "exists");
        List<QualifiedName> names = readObjectNames(kind == ObjectKind.TABLE || kind == ObjectKind.VIEW);
        return new Drop(kind, names, ifExists, !tokens.accept("restrict") && tokens.accept("cascade"));
    }

    private List<QualifiedName> readObjectNames(boolean allowsSchema) {
        return tokens.readList(() -> {
            int position = tokens.getPosition();
            return allowsSchema
                    ? tokens.readQualifiedName()
                    : new QualifiedName(null, tokens.readIdentifier(), position);
        });
    }

    private DefinitionStatement parseGrant(boolean isRevoke) {
        List<Privilege> privileges = tokens.readList(() -> {
            String name = tokens.accept("all", "privileges") ? "all" : tokens.readLabel();
            return new Privilege(name, tokens.readOptionalColumnNames());
        });
        if (tokens.isAt("to") || tokens.isAt("from")) {
            throw tokens.createUnsupported("role membership");
        }
        tokens.expect("on");
        boolean isTableName = tokens.peekToken(1).is("to")
                || tokens.peekToken(1).is("from")
                || tokens.peekToken(1).kind() == Token.Kind.PUNCTUATION;
        GrantTarget target = isTableName ? GrantTarget.TABLE : tokens.acceptEnum(GrantTarget.class);
        if (target == null) {
            throw tokens.createUnsupportedClause("a privilege on");
        }
        List<QualifiedName> objectNames = readObjectNames(target == GrantTarget.TABLE);
        tokens.expect(isRevoke ? "from" : "to");
        List<String> roleNames = tokens.readList(tokens::readIdentifier);
        if (tokens.isAt("with")) {
            throw tokens.createUnsupported("WITH GRANT OPTION");
        }
        if (isRevoke) {
            tokens.acceptAny("cascade", "restrict");
        }
        return new Grant(isRevoke, privileges, target, objectNames, roleNames);
    }
}
