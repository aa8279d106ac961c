/** One leader's run of a source: the stream, the loads and their shared log. */
@NullMarked
package io.livemirror.connector.postgres.session;

import org.jspecify.annotations.NullMarked;
