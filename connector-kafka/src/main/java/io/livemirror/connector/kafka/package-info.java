/** The connector of {@code CREATE SOURCE ... FROM KAFKA}, which reads Debezium's topics. */
@NullMarked
package io.livemirror.connector.kafka;

import org.jspecify.annotations.NullMarked;
