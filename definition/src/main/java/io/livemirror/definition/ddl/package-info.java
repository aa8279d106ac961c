/** Validation of DDL statements and their application to the catalog. */
@NullMarked
package io.livemirror.definition.ddl;

import org.jspecify.annotations.NullMarked;
