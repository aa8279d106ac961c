/** The benchmark: its scenarios, resource sampling, pass criteria and report. */
@NullMarked
package io.livemirror.workload.bench;

import org.jspecify.annotations.NullMarked;
