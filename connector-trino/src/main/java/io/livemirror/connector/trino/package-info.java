/** The Trino plugin: each query pins one snapshot, and workers read it in column batches from the serving replicas. */
@NullMarked
package io.livemirror.connector.trino;

import org.jspecify.annotations.NullMarked;
