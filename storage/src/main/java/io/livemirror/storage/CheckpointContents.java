package io.livemirror.storage;

import java.util.List;

/** The horizon of a checkpoint, and the keys of all objects that its restore reads, with the manifest last. */
public record CheckpointContents(long horizon, List<String> keys) {}
