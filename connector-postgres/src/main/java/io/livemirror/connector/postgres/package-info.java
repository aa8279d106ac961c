/** The connector that follows the sources FROM POSTGRES which this node leads. */
@NullMarked
package io.livemirror.connector.postgres;

import org.jspecify.annotations.NullMarked;
