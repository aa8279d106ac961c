/** Background work: flush, rewrite, adoption, index runs and garbage collection. */
@NullMarked
package io.livemirror.storage.maintenance;

import org.jspecify.annotations.NullMarked;
