/** The TCP listener: startup, authentication and the message loop of each connection. */
@NullMarked
package io.livemirror.pgwire.server;

import org.jspecify.annotations.NullMarked;
