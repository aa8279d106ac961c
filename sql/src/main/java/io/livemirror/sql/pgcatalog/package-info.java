/** The relations and functions of pg_catalog and information_schema, computed from a session's metadata. */
@NullMarked
package io.livemirror.sql.pgcatalog;

import org.jspecify.annotations.NullMarked;
