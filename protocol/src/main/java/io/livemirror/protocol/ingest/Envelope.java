package io.livemirror.protocol.ingest;

/** A message from or to the sender with the random {@code senderId}. */
public record Envelope(int sourceId, long senderId, StreamMessage message) {}
