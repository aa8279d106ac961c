/** The interface between the cluster and a connector, which reads the change log of a database. */
@NullMarked
package io.livemirror.connector.spi;

import org.jspecify.annotations.NullMarked;
