# CLIENT40: an HTTP client that closed only its sending side lost its query

**Found by** a review of the fix of [CLIENT14](client14-http-query-outlives-client.md), which caused it. Release 0.5.0 answers such a client.

**How it showed.** After `shutdown(SHUT_WR)`, as `nc -N` calls it, a query of over a second failed with "connection to client lost".

**Cause.** The probe took the end of the stream for a disconnection. A closed socket and a half-closed one send the same FIN.

**Fix.** Only a write tells them apart: a closed socket answers with a reset, which fails the next write. Every response starts with `HTTP/1.1 `, so the probe sends two of those bytes
early, 300 ms apart, and the response omits them (`EarlyResponseOutput`). The client receives the same bytes as before. The probe repeats that at its 2nd, 4th, 8th and 16th check.

**Rejected.** An interim `100 Continue`, which HTTP/1.0 forbids and which a hand-written client takes for its status. TCP keepalive, which a closed socket answers for a minute. Urgent data, which some proxies put into the stream.

**Cost.** A disconnected client's query stops one second later. A client that exits over 16 s after it has half-closed its connection is not noticed, as in 0.5.0.
The probe replaces a private field of the JDK's server, so a new JDK needs the tests below.

**Tests.** `clients/http_query_outlives_client.py`, whose case `half_closed` failed before, and `SecureDeploymentTest.httpQueryAnswersAClientThatHasClosedOnlyItsOutput` for TLS.
