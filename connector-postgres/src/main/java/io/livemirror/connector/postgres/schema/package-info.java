/** Repairs of stored mappings after a server's history has diverged, and after an upgrade. */
@NullMarked
package io.livemirror.connector.postgres.schema;

import org.jspecify.annotations.NullMarked;
