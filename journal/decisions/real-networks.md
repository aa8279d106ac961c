# Name lookups, proxies and slow starts (L4 to L6, L8)

Each has a script in `tools/repro`, under its id.

| Bug | Cause | Fix | Rejected |
| --- | --- | --- | --- |
| L4: a 5 s lookup gave 5.6 s of lag | Netty resolves names on the event loop, which is the log thread or the sender's | `HostResolver` has its own threads. After 100 ms, or a failure, it returns the name's previous address. The highest lag is now 0.3 to 0.5 s on a busy machine. | Only moving the lookup: one of 5 s outlasts the 3 s handshake timeout, so no connection would open. Netty's DNS client ignores the system's other name services. |
| L5: new addresses stopped ingest for 17 s | The JDK caches addresses for 30 s, and failures for 10 s | 1 s for both, unless the JVM is configured otherwise. The highest lag is now 0.18 s. | A launcher option: `java.security` overrides the one for failures, and the Java client has no launcher. |
| L6: a dead gateway's pins never ended behind a proxy | Only a refused connection counted | So does one that is closed before the handshake. A paused process does neither. | A lease that expires through the store would end the cursors of a paused gateway, which are promised to survive. |
| L8: a stalled log thread ended a start | Three calls threw after 10 s | One is made before the thread starts, and the others answer "not ready". | |
| L8: a new cluster's slow first node was taken for the original of a copy | One probe of 8 s decided | A node that joins an empty cluster probes for as long as a registered peer accepts connections. | Doing so for every cluster: a drill on a copy runs beside its original. |

The last script delayed `probes/start-1`, which is now `probes/process-1`, so it would have waited forever. Only that name was changed.

L6 still infers from connections. A wrong inference ends a cursor with an error, and changes no answer. Each node counts its own 30 s, so one that
restarts and receives the leases again from a peer can hold them for 30 s more. That may explain a pin of 75 s in one random history; it was not confirmed.

## Object Lock

Such a bucket refuses uploads without a checksum. MD5 for every upload would cost an estimated 2% of a change's CPU time, and some compatible servers
reject the SDK's trailing checksums. So an upload that gets status 400 is repeated with `Content-MD5`, and if that succeeds, all later ones have it. It was tested only on a mock.
