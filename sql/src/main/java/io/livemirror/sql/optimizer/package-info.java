/** Rewrites logical plans into equivalent ones that run faster. */
@NullMarked
package io.livemirror.sql.optimizer;

import org.jspecify.annotations.NullMarked;
