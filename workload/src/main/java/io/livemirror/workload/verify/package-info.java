/** The fault test: a schedule of process, network and disk faults under load, and its report. */
@NullMarked
package io.livemirror.workload.verify;

import org.jspecify.annotations.NullMarked;
