/** The mapping from published tables to mirrored tables, and its changes. */
@NullMarked
package io.livemirror.connector.postgres.schema;

import org.jspecify.annotations.NullMarked;
