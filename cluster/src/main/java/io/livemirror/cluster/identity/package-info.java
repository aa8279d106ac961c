/** Keeps one cluster on an object store, and one process under each node id. */
@NullMarked
package io.livemirror.cluster.identity;

import org.jspecify.annotations.NullMarked;
