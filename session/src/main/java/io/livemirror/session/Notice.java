package io.livemirror.session;

/** A message for the client that does not end the statement. */
public record Notice(Severity severity, String sqlStateCode, String message) {
    /** The severities that statements report, named as in the protocol. */
    public enum Severity {
        NOTICE,
        WARNING
    }
}
