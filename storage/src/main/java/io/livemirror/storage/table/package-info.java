/** The replay thread's state of a table, and the replay of changes into it. */
@NullMarked
package io.livemirror.storage.table;

import org.jspecify.annotations.NullMarked;
