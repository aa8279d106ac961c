package io.livemirror.sql.parser;

import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.ast.SessionStatement;
import io.livemirror.sql.ast.SessionStatement.Begin;
import io.livemirror.sql.ast.SessionStatement.CloseCursor;
import io.livemirror.sql.ast.SessionStatement.Commit;
import io.livemirror.sql.ast.SessionStatement.Deallocate;
import io.livemirror.sql.ast.SessionStatement.DeclareCursor;
import io.livemirror.sql.ast.SessionStatement.Discard;
import io.livemirror.sql.ast.SessionStatement.DiscardTarget;
import io.livemirror.sql.ast.SessionStatement.Execute;
import io.livemirror.sql.ast.SessionStatement.Fetch;
import io.livemirror.sql.ast.SessionStatement.IsolationLevel;
import io.livemirror.sql.ast.SessionStatement.Prepare;
import io.livemirror.sql.ast.SessionStatement.ReleaseSavepoint;
import io.livemirror.sql.ast.SessionStatement.ResetSetting;
import io.livemirror.sql.ast.SessionStatement.Rollback;
import io.livemirror.sql.ast.SessionStatement.RollbackToSavepoint;
import io.livemirror.sql.ast.SessionStatement.Savepoint;
import io.livemirror.sql.ast.SessionStatement.SetSetting;
import io.livemirror.sql.ast.SessionStatement.SetTransaction;
import io.livemirror.sql.ast.SessionStatement.ShowSetting;
import io.livemirror.sql.ast.SessionStatement.TransactionModes;
import io.livemirror.sql.ast.SessionStatement.UnlistenAll;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.ast.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the statements for settings, transactions, cursors and prepared statements. */
final class SessionStatementParser {
    private static final Set<String> NON_FORWARD_DIRECTIONS =
            Keywords.splitWords("prior first last absolute relative backward");

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final Supplier<Statement.Select> selectParser;

    SessionStatementParser(TokenStream tokens, ExpressionParser expressions, Supplier<Statement.Select> selectParser) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.selectParser = selectParser;
    }

    /** Returns null, having read nothing, if the next statement is of another kind. */
    @Nullable
    SessionStatement parseStatement() {
        if (!tokens.isAtKind(Token.Kind.WORD)) {
            return null;
        }
        int savedIndex = tokens.getIndex();
        String keyword = tokens.readToken().text();
        return switch (keyword) {
            case "set" -> parseSet();
            case "reset" -> new ResetSetting(tokens.accept("all") ? null : readSettingName(tokens));
            case "show" -> new ShowSetting(tokens.accept("all") ? null : readSettingName(tokens));
            case "begin" -> {
                tokens.acceptAny("work", "transaction");
                yield new Begin(parseTransactionModes(), false);
            }
            case "start" -> {
                tokens.expect("transaction");
                yield new Begin(parseTransactionModes(), true);
            }
            case "commit", "end" -> new Commit(parseTransactionEnd());
            case "rollback", "abort" -> {
                boolean chain = parseTransactionEnd();
                yield tokens.accept("to") ? new RollbackToSavepoint(readSavepointName()) : new Rollback(chain);
            }
            case "savepoint" -> new Savepoint(tokens.readIdentifier());
            case "release" -> new ReleaseSavepoint(readSavepointName());
            case "declare" -> parseDeclare();
            case "fetch", "move" -> parseFetch(keyword.equals("move"));
            case "close" -> new CloseCursor(tokens.accept("all") ? null : tokens.readIdentifier());
            case "prepare" -> parsePrepare();
            case "execute" ->
                new Execute(
                        tokens.readIdentifier(),
                        tokens.isAt("(") ? tokens.readParenthesizedList(expressions::parseExpression) : List.of());
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new Deallocate(tokens.accept("all") ? null : tokens.readIdentifier());
            }
            case "discard" ->
                new Discard(tokens.accept("temporary") ? DiscardTarget.TEMP : tokens.readEnum(DiscardTarget.class));
            case "unlisten" -> {
                if (!tokens.accept("*")) {
                    throw tokens.createUnsupported("UNLISTEN of a channel");
                }
                yield new UnlistenAll();
            }
            default -> {
                tokens.resetIndex(savedIndex);
                yield null;
            }
        };
    }

    private SessionStatement parseSet() {
        if (tokens.accept("session", "characteristics", "as", "transaction")) {
            return new SetTransaction(parseTransactionModes(), true);
        }
        boolean isLocal = tokens.accept("local");
        if (!tokens.isAt("session", "authorization")) {
            tokens.accept("session");
        }
        if (tokens.isAt("constraints") || tokens.isAt("transaction", "snapshot")) {
            throw tokens.createUnsupported(tokens.isAt("constraints") ? "SET CONSTRAINTS" : "SET TRANSACTION SNAPSHOT");
        }
        return tokens.accept("transaction")
                ? new SetTransaction(parseTransactionModes(), false)
                : parseAssignment(tokens, isLocal);
    }

    /** Parses a setting's name and value, which ALTER ROLE shares with SET. */
    static SetSetting parseAssignment(TokenStream tokens, boolean isLocal) {
        boolean hasKeywordForm = tokens.isAt("time")
                || tokens.isAt("session")
                || tokens.isAt("schema")
                || tokens.isAt("names")
                || tokens.isAt("role");
        String name = tokens.accept("schema")
                ? "search_path"
                : tokens.accept("names") ? "client_encoding" : readSettingName(tokens);
        if (!tokens.acceptAny("to", "=") && !hasKeywordForm) {
            throw tokens.createSyntaxError();
        }
        if (tokens.accept("default") || (name.equals("timezone") && tokens.accept("local"))) {
            return new SetSetting(name, null, isLocal);
        }
        if (tokens.isAt("interval") && name.equals("timezone")) {
            throw tokens.createUnsupported("SET TIME ZONE INTERVAL");
        }
        // Each item of search_path is one name, even if it is a string with a comma.
        List<String> items = tokens.readList(() -> name.equals("search_path")
                ? PostgresNames.quoteIdentifier(tokens.readOptionValue())
                : tokens.readOptionValue());
        return new SetSetting(name, String.join(", ", items), isLocal);
    }

    static String readSettingName(TokenStream tokens) {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        } else if (tokens.accept("session", "authorization")) {
            return "session_authorization";
        } else if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        return tokens.readQualifiedName().toString().toLowerCase(Locale.ROOT);
    }

    private TransactionModes parseTransactionModes() {
        IsolationLevel isolationLevel = null;
        Boolean readOnly = null;
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("isolation", "level")) {
                isolationLevel = tokens.readEnum(IsolationLevel.class);
            } else if (tokens.accept("read", "only")) {
                readOnly = true;
            } else if (tokens.accept("read", "write")) {
                readOnly = false;
            } else {
                tokens.accept("not");
                tokens.expect("deferrable");
            }
            tokens.accept(",");
        }
        return new TransactionModes(isolationLevel, readOnly);
    }

    /** Returns whether the statement has AND CHAIN. */
    private boolean parseTransactionEnd() {
        if (tokens.isAt("prepared")) {
            throw tokens.createUnsupported("two-phase commit");
        }
        tokens.acceptAny("work", "transaction");
        return !tokens.accept("and", "no", "chain") && tokens.accept("and", "chain");
    }

    private String readSavepointName() {
        if (tokens.peekToken(1).kind() == Token.Kind.WORD
                || tokens.peekToken(1).kind() == Token.Kind.QUOTED_IDENTIFIER) {
            tokens.accept("savepoint");
        }
        return tokens.readIdentifier();
    }

    private SessionStatement parseDeclare() {
        String name = tokens.readIdentifier();
        boolean binary = false;
        while (!tokens.accept("cursor")) {
            if (tokens.isAt("scroll")) {
                throw tokens.createUnsupported("a SCROLL cursor");
            } else if (tokens.accept("binary")) {
                binary = true;
            } else if (!tokens.acceptAny("asensitive", "insensitive")) {
                tokens.expect("no", "scroll");
            }
        }
        boolean withHold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
        tokens.expect("for");
        return new DeclareCursor(name, binary, withHold, selectParser.get());
    }

    private SessionStatement parseFetch(boolean isMove) {
        if (tokens.peekToken().isAnyOf(NON_FORWARD_DIRECTIONS)) {
            throw tokens.createUnsupportedClause("the cursor direction");
        }
        long rowCount = 1;
        if (!tokens.accept("next")) {
            tokens.accept("forward");
            if (tokens.accept("all")) {
                rowCount = Long.MAX_VALUE;
            } else if (tokens.isAtKind(Token.Kind.INTEGER) || tokens.isAt("-")) {
                rowCount = tokens.readSignedInteger();
            }
        }
        if (rowCount <= 0) {
            throw tokens.createUnsupported("a cursor row count of " + rowCount);
        }
        tokens.acceptAny("from", "in");
        return new Fetch(tokens.readIdentifier(), rowCount, isMove);
    }

    private SessionStatement parsePrepare() {
        if (tokens.isAt("transaction") && tokens.peekToken(1).kind() == Token.Kind.STRING) {
            throw tokens.createUnsupported("two-phase commit");
        }
        String name = tokens.readIdentifier();
        List<TypeName> parameterTypes =
                tokens.isAt("(") ? tokens.readParenthesizedList(new TypeParser(tokens)::parseType) : List.of();
        tokens.expect("as");
        return new Prepare(name, parameterTypes, selectParser.get());
    }
}
