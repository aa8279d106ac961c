/** Decides which operators run beside the data and which run on the gateway. */
@NullMarked
package io.livemirror.sql.distribution;

import org.jspecify.annotations.NullMarked;
