/** The data files of writable tables: writing, scanning and garbage collection. */
@NullMarked
package io.livemirror.cluster.workspace;

import org.jspecify.annotations.NullMarked;
