/** The mapping from the sources' tables to the mirrored tables, and its changes. */
@NullMarked
package io.livemirror.connector.runtime.schema;

import org.jspecify.annotations.NullMarked;
