/** The text of errors for users. */
@NullMarked
package io.livemirror.server.error;

import org.jspecify.annotations.NullMarked;
