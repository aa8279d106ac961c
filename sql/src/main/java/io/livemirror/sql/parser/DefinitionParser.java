package io.livemirror.sql.parser;

import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.ActivateSource;
import io.livemirror.sql.ast.DefinitionStatement.AlterOwner;
import io.livemirror.sql.ast.DefinitionStatement.AlterRole;
import io.livemirror.sql.ast.DefinitionStatement.AlterRoleSetting;
import io.livemirror.sql.ast.DefinitionStatement.CreateRole;
import io.livemirror.sql.ast.DefinitionStatement.CreateSchema;
import io.livemirror.sql.ast.DefinitionStatement.CreateSource;
import io.livemirror.sql.ast.DefinitionStatement.CreateView;
import io.livemirror.sql.ast.DefinitionStatement.Drop;
import io.livemirror.sql.ast.DefinitionStatement.FinishSource;
import io.livemirror.sql.ast.DefinitionStatement.ObjectKind;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSource;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSourceTable;
import io.livemirror.sql.ast.DefinitionStatement.RenameView;
import io.livemirror.sql.ast.DefinitionStatement.ResumeSource;
import io.livemirror.sql.ast.DefinitionStatement.RoleOptions;
import io.livemirror.sql.ast.DefinitionStatement.SetComment;
import io.livemirror.sql.ast.DefinitionStatement.SetQuota;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceConnection;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceOptions;
import io.livemirror.sql.ast.DefinitionStatement.SourceDatabase;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.SessionStatement;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.ast.WriteStatement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the statements that define sources, views, schemas, roles and privileges. */
final class DefinitionParser {
    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final TableDefinitionParser tables;
    private final PrivilegeParser privileges;
    private final Supplier<Statement.Select> selectParser;

    DefinitionParser(TokenStream tokens, ExpressionParser expressions, Supplier<Statement.Select> selectParser) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.privileges = new PrivilegeParser(tokens);
        this.tables = new TableDefinitionParser(tokens, expressions);
        this.selectParser = selectParser;
    }

    /** Returns null, having read nothing, if the next statement is of another kind. */
    @Nullable
    Statement parseStatement() {
        if (tokens.accept("comment", "on")) {
            return parseComment();
        } else if (tokens.peekToken().isAnyOf(Set.of("create", "alter", "drop"))
                && tokens.peekToken(1).is("policy")) {
            return new PolicyParser(tokens, expressions, privileges).parsePolicy();
        } else if (tokens.accept("create")) {
            return parseCreate();
        } else if (tokens.accept("alter")) {
            return parseAlter();
        } else if (tokens.accept("drop")) {
            return parseDrop();
        } else if (tokens.isAt("grant") || tokens.isAt("revoke")) {
            return privileges.parseGrant(tokens.readToken().is("revoke"));
        } else if (tokens.accept("reassign", "owned", "by")) {
            return privileges.parseReassignment();
        }
        return null;
    }

    private Statement parseCreate() {
        boolean orReplace = tokens.accept("or", "replace");
        if (tokens.accept("view")) {
            return parseCreateView(orReplace);
        } else if (orReplace) {
            throw tokens.createUnsupportedClause("CREATE OR REPLACE");
        } else if (tokens.accept("table") || tokens.accept("unlogged", "table")) {
            return parseCreateTable(false, false);
        } else if (tokens.accept("temp", "table")
                || tokens.accept("temporary", "table")
                || tokens.accept("local", "temporary", "table")
                || tokens.accept("local", "temp", "table")) {
            return parseCreateTable(true, false);
        } else if (tokens.accept("materialized", "view")) {
            return parseCreateTable(false, true);
        } else if (tokens.accept("index")) {
            return tables.parseCreateIndex(false);
        } else if (tokens.accept("unique", "index")) {
            return tables.parseCreateIndex(true);
        } else if (tokens.accept("source")) {
            return parseCreateSource();
        } else if (tokens.accept("resource", "group")) {
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            return new DefinitionStatement.CreateResourceGroup(
                    readResourceGroupName(), ifNotExists, tokens.accept("with") ? parseOptions() : Map.of());
        } else if (tokens.accept("snapshot")) {
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            return new DefinitionStatement.CreateSnapshot(
                    tokens.readIdentifier(), ifNotExists, tokens.accept("at") ? expressions.parseExpression() : null);
        } else if (tokens.accept("schema")) {
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            boolean isNamedAfterOwner = tokens.accept("authorization");
            String name = tokens.readIdentifier();
            return new CreateSchema(
                    name,
                    ifNotExists,
                    isNamedAfterOwner ? name : tokens.accept("authorization") ? privileges.readRoleName() : null);
        } else if (tokens.isAt("role") || tokens.isAt("user") || tokens.isAt("group")) {
            Boolean defaultLogin = tokens.readToken().is("user") ? true : null;
            List<String> groupNames = new ArrayList<>();
            return new CreateRole(tokens.readIdentifier(), parseRoleOptions(defaultLogin, groupNames), groupNames);
        }
        throw tokens.createUnsupportedClause("CREATE");
    }

    private Statement parseCreateTable(boolean isTemporary, boolean isMaterializedView) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        QualifiedName name = tokens.readQualifiedName();
        boolean hasNameList = tokens.isAt("(")
                && !tokens.isAt("(", ")")
                && (tokens.peekToken(2).is(",") || tokens.peekToken(2).is(")"));
        if (!isMaterializedView && !hasNameList && !tokens.isAt("as") && !tokens.isAt("on")) {
            return tables.parseCreateTable(name, ifNotExists, isTemporary);
        }
        List<String> columnNames = tokens.readOptionalColumnNames();
        boolean isDroppedAtCommit = tables.parseCommitAction();
        if (!tokens.accept("as") || tokens.isAt("execute")) {
            throw tokens.createUnsupportedClause("CREATE TABLE ...");
        }
        Token first = tokens.peekToken();
        CreateView query =
                new CreateView(name, false, columnNames, selectParser.get(), tokens.getTextFrom(first), Map.of());
        boolean withData = tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
        if (isMaterializedView && !withData) {
            throw tokens.createUnsupported("a materialized view WITH NO DATA");
        }
        return new WriteStatement.CreateTableAs(
                query, isTemporary, isMaterializedView, ifNotExists, withData, isDroppedAtCommit);
    }

    private DefinitionStatement parseComment() {
        if (tokens.accept("column")) {
            int position = tokens.getPosition();
            List<String> parts = new ArrayList<>(List.of(tokens.readIdentifier()));
            do {
                tokens.expect(".");
                parts.add(tokens.readLabel());
            } while (tokens.isAt("."));
            String columnName = parts.removeLast();
            String relationName = parts.removeLast();
            return new SetComment(
                    null,
                    new QualifiedName(parts.isEmpty() ? null : parts.getLast(), relationName, position),
                    columnName,
                    readCommentText());
        }
        if (!tokens.isAt("table") && !tokens.isAt("view") && !tokens.isAt("materialized")) {
            throw tokens.createUnsupportedClause("COMMENT ON");
        }
        return new SetComment(tokens.readEnum(ObjectKind.class), tokens.readQualifiedName(), null, readCommentText());
    }

    private String readCommentText() {
        tokens.expect("is");
        return tokens.accept("null") ? "" : tokens.readString();
    }

    private DefinitionStatement parseAlterView() {
        ObjectKind kind = tokens.readEnum(ObjectKind.class);
        boolean ifExists = tokens.accept("if", "exists");
        QualifiedName name = tokens.readQualifiedName();
        if (kind == ObjectKind.VIEW && tokens.isAt("set", "(")) {
            tokens.expect("set");
            return new DefinitionStatement.SetViewOptions(name, ifExists, parseOptions());
        } else if (kind == ObjectKind.VIEW && tokens.accept("reset")) {
            Map<String, String> options = new LinkedHashMap<>();
            tokens.readParenthesizedList(tokens::readLabel).forEach(option -> options.put(option, "false"));
            return new DefinitionStatement.SetViewOptions(name, ifExists, options);
        } else if (!tokens.accept("rename", "to")) {
            throw tokens.createUnsupportedClause("ALTER VIEW ...");
        }
        return new RenameView(kind, name, ifExists, tokens.readIdentifier());
    }

    private DefinitionStatement parseAlterSchema(String name) {
        if (!tokens.accept("set", "(", "quota", "=")) {
            throw tokens.createUnsupportedClause("ALTER SCHEMA ...");
        }
        SetQuota statement = new SetQuota(name, tokens.readString());
        tokens.expect(")");
        return statement;
    }

    private DefinitionStatement parseCreateView(boolean orReplace) {
        QualifiedName name = tokens.readQualifiedName();
        List<String> columnNames = tokens.readOptionalColumnNames();
        Map<String, String> options = tokens.accept("with") ? parseOptions() : Map.of();
        if (!tokens.accept("as")) {
            throw tokens.createUnsupportedClause("CREATE VIEW ...");
        }
        Token first = tokens.peekToken();
        Statement.Select select = selectParser.get();
        if (!select.stalenessHints().isEmpty()) {
            throw tokens.createUnsupported("a max_staleness hint in a view");
        }
        return new CreateView(name, orReplace, columnNames, select, tokens.getTextFrom(first), options);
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
            options.putAll(parseOptions());
        }
        return new CreateSource(name, ifNotExists, database, options);
    }

    private Map<String, String> parseOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        tokens.expect("(");
        do {
            options.put(tokens.readLabel(), tokens.accept("=") ? tokens.readOptionValue() : "true");
        } while (tokens.accept(","));
        tokens.expect(")");
        return options;
    }

    private @Nullable AlterOwner tryParseOwnerChange() {
        int savedIndex = tokens.getIndex();
        ObjectKind kind = tokens.acceptEnum(ObjectKind.class);
        if (kind != null
                && kind != ObjectKind.ROLE
                && kind != ObjectKind.RESOURCE_GROUP
                && kind != ObjectKind.SOURCE
                && tokens.isAtIdentifier()) {
            QualifiedName name = tokens.readQualifiedName();
            if (tokens.accept("owner", "to")) {
                return new AlterOwner(kind, name, privileges.readRoleName());
            }
        }
        tokens.resetIndex(savedIndex);
        return null;
    }

    private DefinitionStatement parseAlter() {
        AlterOwner ownerChange = tryParseOwnerChange();
        if (ownerChange != null) {
            return ownerChange;
        } else if (tokens.accept("default", "privileges")) {
            return privileges.parseDefaultPrivileges();
        } else if (tokens.accept("table")) {
            return tables.parseAlterTable();
        } else if (tokens.isAt("view") || tokens.isAt("materialized", "view")) {
            return parseAlterView();
        } else if (tokens.accept("schema")) {
            return parseAlterSchema(tokens.readIdentifier());
        } else if (tokens.accept("source")) {
            return parseAlterSource(tokens.readIdentifier());
        } else if (tokens.accept("resource", "group")) {
            String name = readResourceGroupName();
            if (!tokens.accept("with")) {
                tokens.expect("set");
            }
            return new DefinitionStatement.AlterResourceGroup(name, parseOptions());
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
        } else if (tokens.accept("confirm", "all", "tables")) {
            return new DefinitionStatement.ConfirmSourceTables(name, null);
        } else if (tokens.accept("confirm")) {
            tokens.expect("table");
            return new DefinitionStatement.ConfirmSourceTables(name, tokens.readQualifiedName());
        } else if (tokens.accept("set")) {
            return new SetSourceOptions(name, parseOptions());
        }
        tokens.expect("reload");
        return tokens.accept("table")
                ? new ReloadSourceTable(name, tokens.readQualifiedName(), tokens.accept("concurrently"))
                : new ReloadSource(name);
    }

    private String readResourceGroupName() {
        return tokens.acceptAny("default", "none") ? "default" : tokens.readIdentifier();
    }

    private DefinitionStatement parseAlterRole(String name) {
        if (tokens.accept("resource", "group")) {
            return new DefinitionStatement.AssignResourceGroup(name, readResourceGroupName());
        } else if (tokens.accept("set")) {
            SessionStatement.SetSetting assignment = SessionStatementParser.parseAssignment(tokens, false);
            return new AlterRoleSetting(name, assignment.name(), assignment.value());
        } else if (tokens.accept("reset")) {
            return new AlterRoleSetting(
                    name, tokens.accept("all") ? null : SessionStatementParser.readSettingName(tokens), null);
        }
        return new AlterRole(name, parseRoleOptions(null, null));
    }

    /** Adds the roles of IN ROLE to {@code groupNames}, which is null where that clause is invalid. */
    private RoleOptions parseRoleOptions(@Nullable Boolean defaultLogin, @Nullable List<String> groupNames) {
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
            } else if (groupNames != null && (tokens.accept("in", "role") || tokens.accept("in", "group"))) {
                groupNames.addAll(tokens.readList(privileges::readRoleName));
            } else if (!tokens.acceptAny("nocreatedb", "nocreaterole", "noreplication", "nobypassrls", "inherit")) {
                throw tokens.createUnsupportedClause("the role option");
            }
        }
        return new RoleOptions(login, superuser, password);
    }

    private DefinitionStatement parseDrop() {
        ObjectKind kind = tokens.acceptAny("user", "group") ? ObjectKind.ROLE : tokens.acceptEnum(ObjectKind.class);
        if (kind == null) {
            throw tokens.createUnsupportedClause("DROP");
        }
        boolean ifExists = tokens.accept("if", "exists");
        List<QualifiedName> names = kind == ObjectKind.RESOURCE_GROUP
                ? tokens.readList(() -> new QualifiedName(null, readResourceGroupName(), 0))
                : privileges.readObjectNames(kind.hasSchema());
        return new Drop(kind, names, ifExists, !tokens.accept("restrict") && tokens.accept("cascade"));
    }
}
