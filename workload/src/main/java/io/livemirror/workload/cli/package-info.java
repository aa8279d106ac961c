/** The commands {@code demo}, {@code generate}, {@code bench} and {@code verify}. */
@NullMarked
package io.livemirror.workload.cli;

import org.jspecify.annotations.NullMarked;
