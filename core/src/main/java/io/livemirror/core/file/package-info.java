/** The data file format: one immutable row group of encoded columns, scanned in place. */
@NullMarked
package io.livemirror.core.file;

import org.jspecify.annotations.NullMarked;
