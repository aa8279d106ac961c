package io.livemirror.server.http;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Answers the requests that an {@link HttpListener} has accepted. */
public interface RequestHandler {
    /** {@code isAbandoned} returns without blocking whether no client waits for the response any more. */
    HttpResponse respond(
            String method,
            String path,
            @Nullable String authorization,
            byte[] body,
            String clientAddress,
            BooleanSupplier isAbandoned)
            throws IOException;
}
