/** One leader's run of a source: its retries, its loads and their shared log. */
@NullMarked
package io.livemirror.connector.runtime.session;

import org.jspecify.annotations.NullMarked;
