package io.livemirror.connector.mysql.binlog;

/** Where an event starts in one server's binary log. */
public record FilePosition(String fileName, long fileOffset) {}
