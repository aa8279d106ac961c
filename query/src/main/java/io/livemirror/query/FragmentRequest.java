package io.livemirror.query;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A fragment as {@link FragmentCodec} encodes it.
 *
 * @param cacheKey names the request in the caches of workers, or is null if they do not cache it
 * @param cachingNodeIds the workers that have completed this request, to which the key is sent in place of the content
 */
record FragmentRequest(ByteBuffer content, @Nullable UUID cacheKey, Set<Integer> cachingNodeIds) {}
