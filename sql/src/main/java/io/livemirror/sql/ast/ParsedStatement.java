package io.livemirror.sql.ast;

/**
 * One statement of a script.
 *
 * @param text the statement's own text, without the terminating semicolon
 */
public record ParsedStatement(Statement statement, String text) {}
