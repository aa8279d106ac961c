/** Password verification and privilege checks. */
@NullMarked
package io.livemirror.pgwire.security;

import org.jspecify.annotations.NullMarked;
