# CLIENT30: `ingest` printed a hexadecimal dump for a port without TLS

**Found by** an independent test of the fix of CLIENT21, which caused it. No release has it.

**Cause.** That fix reports the handshake's exception, and Netty's message for a response that is not TLS is a dump of its bytes. It replaced the question about the port.

**Fix.** For that exception, the client asks whether the port is an ingest port and whether its node uses TLS.

**Test.** `tools/repro/operator/ingest_hides_certificate_error.py` also connects to the SQL port.
