package io.livemirror.server.http;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Answers the requests that an {@link HttpListener} has accepted. */
public interface RequestHandler {
    HttpResponse respond(String method, String path, @Nullable String authorization, byte[] body, String clientAddress)
            throws IOException;
}
