/** Spreads the applied watermarks of replicas to gateways, bounds lag, and agrees on the horizon. */
@NullMarked
package io.livemirror.cluster.source.watermark;

import org.jspecify.annotations.NullMarked;
