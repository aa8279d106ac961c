/** A node's configuration file and memory layout. */
@NullMarked
package io.livemirror.server.config;

import org.jspecify.annotations.NullMarked;
