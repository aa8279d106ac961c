/** Distributed queries: pins, fragments, admission and failover. */
@NullMarked
package io.livemirror.query;

import org.jspecify.annotations.NullMarked;
