/** Builders and streams of batches whose columns have SQL types. */
@NullMarked
package io.livemirror.core.batch;

import org.jspecify.annotations.NullMarked;
