/** The seeded generator of each source's change log, and the destinations of its changes. */
@NullMarked
package io.livemirror.workload.generator;

import org.jspecify.annotations.NullMarked;
