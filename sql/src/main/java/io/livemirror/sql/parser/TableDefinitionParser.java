package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.AddColumn;
import io.livemirror.sql.ast.DefinitionStatement.AlterColumnType;
import io.livemirror.sql.ast.DefinitionStatement.AlterTable;
import io.livemirror.sql.ast.DefinitionStatement.ColumnDefinition;
import io.livemirror.sql.ast.DefinitionStatement.CreateIndex;
import io.livemirror.sql.ast.DefinitionStatement.CreateTable;
import io.livemirror.sql.ast.DefinitionStatement.DropColumn;
import io.livemirror.sql.ast.DefinitionStatement.DropNotNull;
import io.livemirror.sql.ast.DefinitionStatement.LikeClause;
import io.livemirror.sql.ast.DefinitionStatement.RenameColumn;
import io.livemirror.sql.ast.DefinitionStatement.RenameTable;
import io.livemirror.sql.ast.DefinitionStatement.SetDefault;
import io.livemirror.sql.ast.DefinitionStatement.SetReferenceSource;
import io.livemirror.sql.ast.DefinitionStatement.SetShardKey;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceMigration;
import io.livemirror.sql.ast.DefinitionStatement.TableAction;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses CREATE TABLE and ALTER TABLE. UNIQUE, CHECK and foreign key constraints of a mirrored table are discarded, because
 * the source enforces them; a source's own definition can therefore be pasted unchanged.
 */
final class TableDefinitionParser {
    private static final Set<String> LIKE_OPTIONS = Keywords.splitWords(
            "all comments compression constraints defaults generated identity indexes statistics storage");

    private static final Set<String> UNSUPPORTED_CONSTRAINT_OPTIONS =
            Keywords.splitWords("enforced include initially match no using with");

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final TypeParser types;
    private final List<List<String>> uniqueKeys = new ArrayList<>();
    private List<String> primaryKey = List.of();
    private boolean hasCheckOrForeignKey;

    TableDefinitionParser(TokenStream tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.types = new TypeParser(tokens);
    }

    /** Parses what follows the table's name. */
    CreateTable parseCreateTable(QualifiedName name, boolean ifNotExists, boolean isTemporary) {
        if (!tokens.accept("(")) {
            throw tokens.createUnsupportedClause("CREATE TABLE ...");
        }
        List<ColumnDefinition> columns = new ArrayList<>();
        List<String> shardKey = List.of();
        LikeClause like = null;
        do {
            if (tokens.isAt(")") && columns.isEmpty() && like == null) {
                throw tokens.createUnsupported("a table without columns");
            } else if (tokens.accept("shard", "key")) {
                shardKey = readColumnNames();
            } else if (tokens.isAt("like")) {
                if (like != null || !columns.isEmpty()) {
                    throw tokens.createUnsupported("LIKE after a column or another LIKE");
                }
                like = parseLike();
            } else if (!parseConstraint(null)) {
                columns.add(parseColumn());
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        if (tokens.accept("shard", "key")) {
            shardKey = readColumnNames();
        }
        boolean isDroppedAtCommit = parseCommitAction();
        if (!tokens.isAtStatementEnd()) {
            throw tokens.createUnsupportedClause("CREATE TABLE ...");
        }
        return new CreateTable(
                name,
                ifNotExists,
                columns,
                primaryKey,
                shardKey,
                isTemporary,
                uniqueKeys,
                hasCheckOrForeignKey,
                like,
                isDroppedAtCommit);
    }

    /** Reads an optional ON COMMIT clause, and returns whether it is DROP. */
    boolean parseCommitAction() {
        if (!tokens.accept("on", "commit") || tokens.accept("preserve", "rows")) {
            return false;
        }
        if (!tokens.accept("drop")) {
            throw tokens.createUnsupportedClause("ON COMMIT");
        }
        return true;
    }

    private LikeClause parseLike() {
        tokens.expect("like");
        QualifiedName source = tokens.readQualifiedName();
        boolean includesDefaults = false;
        boolean includesIndexes = false;
        while (tokens.isAt("including") || tokens.isAt("excluding")) {
            boolean isIncluded = tokens.readToken().is("including");
            if (!tokens.peekToken().isAnyOf(LIKE_OPTIONS)) {
                throw tokens.createSyntaxError();
            }
            Token option = tokens.readToken();
            includesDefaults = (option.is("all") || option.is("defaults")) ? isIncluded : includesDefaults;
            includesIndexes = (option.is("all") || option.is("indexes")) ? isIncluded : includesIndexes;
        }
        return new LikeClause(source, includesDefaults, includesIndexes);
    }

    CreateIndex parseCreateIndex(boolean isUnique) {
        tokens.accept("concurrently");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = tokens.isAt("on") ? null : tokens.readIdentifier();
        tokens.expect("on");
        tokens.accept("only");
        QualifiedName table = tokens.readQualifiedName();
        if (tokens.accept("using") && !tokens.acceptAny("btree", "hash", "brin")) {
            throw tokens.createUnsupportedClause("the index method");
        }
        List<String> columnNames = tokens.readParenthesizedList(() -> {
            if (tokens.isAt("(") || tokens.peekToken(1).is("(")) {
                throw tokens.createUnsupported("an index on an expression");
            }
            String columnName = tokens.readIdentifier();
            tokens.acceptAny("asc", "desc");
            if (tokens.accept("nulls")) {
                tokens.acceptAny("first", "last");
            }
            return columnName;
        });
        if (!tokens.isAtStatementEnd()) {
            throw tokens.createUnsupportedClause("CREATE INDEX ...");
        }
        return new CreateIndex(name, isUnique, ifNotExists, table, columnNames);
    }

    private ColumnDefinition parseColumn() {
        String name = tokens.readIdentifier();
        TypeName type = types.parseType();
        boolean notNull = false;
        String collationName = null;
        ExpressionNode defaultValue = null;
        String defaultSql = null;
        while (true) {
            if (tokens.accept("not", "null")) {
                notNull = true;
            } else if (tokens.accept("default")) {
                Token first = tokens.peekToken();
                defaultValue = expressions.parseArithmetic();
                defaultSql = tokens.getTextFrom(first);
            } else if (tokens.isAt("generated") || tokens.isAt("storage") || tokens.isAt("compression")) {
                throw tokens.createUnsupportedClause("the column clause");
            } else if (tokens.accept("collate")) {
                collationName = tokens.readQualifiedName().name();
            } else if (!tokens.accept("null") && !parseConstraint(name)) {
                return new ColumnDefinition(name, type, collationName, notNull, defaultValue, defaultSql);
            }
        }
    }

    /** Parses a constraint of {@code columnName}, or of the table if it is null. Returns false if none is next. */
    private boolean parseConstraint(@Nullable String columnName) {
        if (tokens.accept("constraint")) {
            tokens.readIdentifier();
        }
        if (tokens.accept("primary", "key")) {
            if (!primaryKey.isEmpty()) {
                throw new LivemirrorException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "multiple primary keys are not allowed",
                        tokens.getPosition(),
                        null);
            }
            primaryKey = columnName == null ? readColumnNames() : List.of(columnName);
        } else if (tokens.isAt("exclude", "using") || tokens.isAt("exclude", "(")) {
            throw tokens.createUnsupported("an exclusion constraint");
        } else if (tokens.accept("unique")) {
            if (!tokens.accept("nulls", "distinct") && tokens.isAt("nulls")) {
                throw tokens.createUnsupported("UNIQUE NULLS NOT DISTINCT");
            }
            uniqueKeys.add(columnName == null ? readColumnNames() : List.of(columnName));
        } else if (tokens.accept("check")) {
            hasCheckOrForeignKey = true;
            tokens.readParenthesizedList(expressions::parseExpression);
        } else if (tokens.accept("foreign", "key")) {
            readColumnNames();
            skipReferences();
        } else if (tokens.isAt("references")) {
            skipReferences();
        } else {
            return false;
        }
        if (tokens.isAt("deferrable")) {
            throw tokens.createUnsupported("a deferrable constraint");
        }
        tokens.accept("not", "deferrable");
        tokens.accept("initially", "immediate");
        if (tokens.peekToken().isAnyOf(UNSUPPORTED_CONSTRAINT_OPTIONS)) {
            throw tokens.createUnsupportedClause("the constraint option");
        }
        return true;
    }

    private void skipReferences() {
        tokens.expect("references");
        hasCheckOrForeignKey = true;
        tokens.readQualifiedName();
        tokens.readOptionalColumnNames();
        while (tokens.accept("on", "delete") || tokens.accept("on", "update")) {
            tokens.acceptAny("set", "no");
            tokens.readLabel();
        }
    }

    AlterTable parseAlterTable() {
        boolean ifExists = tokens.accept("if", "exists");
        tokens.accept("only");
        AlterTable statement = new AlterTable(tokens.readQualifiedName(), ifExists, tokens.readList(this::parseAction));
        if (statement.addsConstraint() && statement.actions().stream().anyMatch(RenameTable.class::isInstance)) {
            throw tokens.createSyntaxError("RENAME TO cannot be combined with a new constraint");
        }
        if (!primaryKey.isEmpty()) {
            throw tokens.createUnsupported("changing the primary key");
        }
        return statement;
    }

    private TableAction parseAction() {
        for (String verb : List.of("enable", "disable", "force", "no force")) {
            if (tokens.accept((verb + " row level security").split(" ", -1))) {
                return new DefinitionStatement.SetRowSecurity(
                        verb.endsWith("force"), verb.equals("enable") || verb.equals("force"));
            }
        }
        if (tokens.accept("set", "shard", "key")) {
            return new SetShardKey(readColumnNames());
        } else if (tokens.accept("drop", "shard", "key")) {
            return new SetShardKey(List.of());
        } else if (tokens.accept("set", "reference", "source")) {
            return new SetReferenceSource(tokens.readIdentifier());
        } else if (tokens.accept("drop", "reference", "source")) {
            return new SetReferenceSource(null);
        } else if (tokens.accept("set", "sharded")) {
            return new DefinitionStatement.SetSharded();
        } else if (tokens.accept("set", "source")) {
            String sourceName = tokens.readIdentifier();
            tokens.expect("migrated", "at", "sequence");
            return new SetSourceMigration(sourceName, tokens.readSignedInteger());
        } else if (tokens.accept("rename", "to")) {
            return new RenameTable(tokens.readIdentifier());
        } else if (tokens.isAt("add", "constraint")
                || tokens.isAt("add", "primary")
                || tokens.isAt("add", "unique")
                || tokens.isAt("add", "exclude", "using")
                || tokens.isAt("add", "exclude", "(")) {
            return parseAddKey();
        } else if (acceptColumnAction("add")) {
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            return new AddColumn(parseColumn(), ifNotExists, hasCheckOrForeignKey || !uniqueKeys.isEmpty());
        } else if (acceptColumnAction("drop")) {
            boolean ifExists = tokens.accept("if", "exists");
            DropColumn action = new DropColumn(tokens.readIdentifier(), ifExists);
            tokens.acceptAny("restrict", "cascade");
            return action;
        } else if (acceptColumnAction("rename")) {
            String columnName = tokens.readIdentifier();
            tokens.expect("to");
            return new RenameColumn(columnName, tokens.readIdentifier());
        } else if (acceptColumnAction("alter")) {
            return parseAlterColumn(tokens.readIdentifier());
        }
        throw tokens.createUnsupportedClause("ALTER TABLE ...");
    }

    private TableAction parseAddKey() {
        tokens.expect("add");
        String name = tokens.accept("constraint") ? tokens.readIdentifier() : null;
        boolean isPrimary = tokens.accept("primary", "key");
        if (!(isPrimary || tokens.accept("unique")) || !tokens.isAt("(")) {
            throw tokens.createUnsupportedClause("ALTER TABLE ... ADD");
        }
        return new DefinitionStatement.AddKey(name, isPrimary, readColumnNames());
    }

    private boolean acceptColumnAction(String verb) {
        if (!tokens.accept(verb)) {
            return false;
        }
        if (!tokens.accept("column") && !tokens.isAtIdentifier()) {
            throw tokens.createUnsupportedClause("ALTER TABLE ... " + verb.toUpperCase(Locale.ROOT));
        }
        return true;
    }

    private TableAction parseAlterColumn(String columnName) {
        if (tokens.accept("drop", "not", "null")) {
            return new DropNotNull(columnName);
        }
        if (tokens.accept("set", "default")) {
            Token first = tokens.peekToken();
            return new SetDefault(columnName, expressions.parseArithmetic(), tokens.getTextFrom(first));
        }
        if (tokens.accept("drop", "default")) {
            return new SetDefault(columnName, SqlParser.parseDefault("NULL"), "NULL");
        }
        if (tokens.accept("set", "not", "null")) {
            return new DefinitionStatement.SetNotNull(columnName);
        }
        if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
            TypeName type = types.parseType();
            String collationName =
                    tokens.accept("collate") ? tokens.readQualifiedName().name() : null;
            if (!tokens.isAt("using")) {
                return new AlterColumnType(columnName, type, collationName);
            }
        }
        throw tokens.createUnsupportedClause("ALTER COLUMN ...");
    }

    private List<String> readColumnNames() {
        return tokens.readParenthesizedList(tokens::readIdentifier);
    }
}
