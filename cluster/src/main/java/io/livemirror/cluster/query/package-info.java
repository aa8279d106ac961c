/** Distributed queries: snapshot selection, pins, fragments and failover. */
@NullMarked
package io.livemirror.cluster.query;

import org.jspecify.annotations.NullMarked;
