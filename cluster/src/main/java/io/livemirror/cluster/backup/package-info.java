/** Consistent, incremental backups of a running cluster, and their restore. */
@NullMarked
package io.livemirror.cluster.backup;

import org.jspecify.annotations.NullMarked;
