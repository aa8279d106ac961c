package io.livemirror.connector.runtime.read;

import java.util.List;

/** The keys above {@code lowerKey}, up to and including {@code upperKey}. A key is the texts of its columns, and an empty one is no bound. */
public record KeyRange(List<String> lowerKey, List<String> upperKey) {}
