/** Run-time settings and their transactional values. */
@NullMarked
package io.livemirror.definition.setting;

import org.jspecify.annotations.NullMarked;
