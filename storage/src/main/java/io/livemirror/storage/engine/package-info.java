/** Assembles the storage of a node. */
@NullMarked
package io.livemirror.storage.engine;

import org.jspecify.annotations.NullMarked;
