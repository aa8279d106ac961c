/** The bounded pool of verified blocks and pages of stored files. */
@NullMarked
package io.livemirror.core.buffer;

import org.jspecify.annotations.NullMarked;
