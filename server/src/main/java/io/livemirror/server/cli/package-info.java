/** The livemirror command. */
@NullMarked
package io.livemirror.server.cli;

import org.jspecify.annotations.NullMarked;
