/** Certificates and passwords of the ingest, HTTP and peer ports. */
@NullMarked
package io.livemirror.server.security;

import org.jspecify.annotations.NullMarked;
