/** Drives a cluster through its public interfaces: paced change streams, scheduled queries and resource sampling. */
@NullMarked
package io.livemirror.workload.driver;

import org.jspecify.annotations.NullMarked;
