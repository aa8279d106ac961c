/** Password verification and privilege checks. */
@NullMarked
package io.livemirror.definition.security;

import org.jspecify.annotations.NullMarked;
