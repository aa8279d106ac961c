package io.livemirror.cluster.backup;

import org.jspecify.annotations.Nullable;

/** The manifest of a backup once its cut is complete, and until then what the cut waits for. */
public record BackupProgress(@Nullable BackupManifest manifest, String obstacle) {}
