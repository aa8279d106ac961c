/** The parts of a connector that serve DDL and the command line. */
@NullMarked
package io.livemirror.connector.runtime;

import org.jspecify.annotations.NullMarked;
