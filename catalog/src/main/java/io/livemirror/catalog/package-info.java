/** The cluster's definitions and placement, as immutable versions in the object store. */
@NullMarked
package io.livemirror.catalog;

import org.jspecify.annotations.NullMarked;
