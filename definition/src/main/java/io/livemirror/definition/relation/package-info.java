/** Resolution of relation names and constants against a catalog version. */
@NullMarked
package io.livemirror.definition.relation;

import org.jspecify.annotations.NullMarked;
