/** The JSON Lines change log. */
@NullMarked
package io.livemirror.client.jsonl;

import org.jspecify.annotations.NullMarked;
