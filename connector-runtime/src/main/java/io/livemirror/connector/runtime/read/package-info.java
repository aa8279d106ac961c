/** The interfaces through which a connector reads rows and decodes changes. */
@NullMarked
package io.livemirror.connector.runtime.read;

import org.jspecify.annotations.NullMarked;
