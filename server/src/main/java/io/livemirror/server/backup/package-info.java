/** The side of backup and restore that runs in the command. */
@NullMarked
package io.livemirror.server.backup;

import org.jspecify.annotations.NullMarked;
