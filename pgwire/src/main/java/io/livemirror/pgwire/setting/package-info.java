/** Run-time settings and their transactional values. */
@NullMarked
package io.livemirror.pgwire.setting;

import org.jspecify.annotations.NullMarked;
