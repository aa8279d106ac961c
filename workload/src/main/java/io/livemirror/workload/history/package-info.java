/** What clients sent and received during a run, and the offline checks of that record against the product's promises. */
@NullMarked
package io.livemirror.workload.history;

import org.jspecify.annotations.NullMarked;
