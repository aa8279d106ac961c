/** Errors that carry a PostgreSQL SQLSTATE. */
@NullMarked
package io.livemirror.core.error;

import org.jspecify.annotations.NullMarked;
