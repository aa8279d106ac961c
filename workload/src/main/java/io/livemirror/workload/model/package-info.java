/** The benchmark's tables, whose row values are pure functions of a seed and 8 bytes of state per row. */
@NullMarked
package io.livemirror.workload.model;

import org.jspecify.annotations.NullMarked;
