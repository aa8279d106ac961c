package io.livemirror.sql.parser;

import io.livemirror.sql.ast.DefinitionStatement.PolicyStatement;
import io.livemirror.sql.ast.DefinitionStatement.PolicyStatement.Verb;
import io.livemirror.sql.ast.QualifiedName;
import java.util.List;

/** Parses CREATE, ALTER and DROP POLICY. */
record PolicyParser(TokenStream tokens, ExpressionParser expressions, PrivilegeParser privileges) {
    PolicyStatement parsePolicy() {
        Verb verb = tokens.readEnum(Verb.class);
        tokens.expect("policy");
        boolean ifExists = verb == Verb.DROP && tokens.accept("if", "exists");
        String name = tokens.readIdentifier();
        tokens.expect("on");
        QualifiedName table = tokens.readQualifiedName();
        if (verb == Verb.DROP) {
            tokens.acceptAny("cascade", "restrict");
            return new PolicyStatement(verb, name, table, ifExists, null, true, true, List.of(), null);
        } else if (verb == Verb.ALTER && tokens.accept("rename", "to")) {
            return new PolicyStatement(verb, name, table, false, tokens.readIdentifier(), true, true, List.of(), null);
        }
        boolean isPermissive =
                verb != Verb.CREATE || tokens.accept("as", "permissive") || !tokens.accept("as", "restrictive");
        boolean isForAllCommands =
                verb != Verb.CREATE || tokens.accept("for", "all") || !tokens.accept("for", "select");
        if (tokens.isAt("for")) {
            throw tokens.createUnsupported("a policy for INSERT, UPDATE or DELETE");
        }
        List<String> roleNames = tokens.accept("to") ? tokens.readList(privileges::readRoleName) : List.of();
        String conditionText = null;
        if (tokens.accept("using", "(")) {
            Token first = tokens.peekToken();
            expressions.parseExpression();
            conditionText = tokens.getTextFrom(first);
            tokens.expect(")");
        }
        if (tokens.isAt("with")) {
            throw tokens.createUnsupported("WITH CHECK in a policy");
        }
        return new PolicyStatement(
                verb, name, table, false, null, isPermissive, isForAllCommands, roleNames, conditionText);
    }
}
