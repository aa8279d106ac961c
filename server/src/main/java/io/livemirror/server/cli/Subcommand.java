package io.livemirror.server.cli;

/** Marks a picocli command that another module adds to {@code livemirror} through {@link java.util.ServiceLoader}. */
public interface Subcommand {}
