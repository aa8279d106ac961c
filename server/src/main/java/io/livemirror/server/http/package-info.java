/** The HTTP port: health, metrics, administration and the console. */
@NullMarked
package io.livemirror.server.http;

import org.jspecify.annotations.NullMarked;
