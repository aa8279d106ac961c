# CLIENT14: an HTTP query kept running after its client had disconnected

**Found by** an independent test of clients. The query kept its memory, its pin and its group's permit until it ended.

**Cause.** The JDK's HTTP server does not read a connection while its handler runs, and has no API for its state.

**Fix.** Each second, a running script reads its connection's channel without blocking (`DisconnectionProbe`), and the end of the stream cancels it.
A request with an id continues for 25 s after its last connection or duplicate, because the console fetches its response again after a lost connection.

**Rejected.** Writing blanks ahead of the response would fix its status before the outcome is known. `/proc/net/tcp` lists all of a host's sockets on each check. Another HTTP server was too large a change.

**Cost.** `bin/jvm.options` opens `sun.net.httpserver`, so a new JDK needs the tests below. It also ended the query of [a half-closed connection](client40-half-closed-http-connection.md).
Requests that are pipelined behind a script of over a second are discarded, and its response closes the connection.

**Tests.** `clients/http_query_outlives_client.py`, which fails on 0.5.0, `SecureDeploymentTest.httpQueryStopsOnlyIfItsClientDisconnects` for TLS, and `RequestDeduplicatorTest`.
