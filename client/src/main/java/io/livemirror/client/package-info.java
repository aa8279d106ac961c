/** The Java client that sends change logs to a cluster. */
@NullMarked
package io.livemirror.client;

import org.jspecify.annotations.NullMarked;
