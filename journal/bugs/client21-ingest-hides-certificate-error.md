# CLIENT21: `ingest` reported an untrusted certificate as a closed connection

**Found by** an independent test of a change of the certificate authority. The message asked whether the port requires TLS.

**Cause.** Netty closes the channel of a failed handshake before it passes the exception on, and the client reported the cause when the channel closed.

**Fix.** The client takes the cause from the handshake's event.

**Test.** `tools/repro/operator/ingest_hides_certificate_error.py`, which `bin/test` runs.
