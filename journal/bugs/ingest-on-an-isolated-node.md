# An isolated node served ingest clients under its old rights

Found by reading, during the fix of [H71](h71-recreated-role.md). It has no script.

**Cause.** Only SQL and `admin` waited for the [lease on rights](f2-revoke-misses-paused-node.md). A node that reached neither the object store nor a majority
admitted a dropped role on its ingest port. It also kept saving for it, if the source's members were on its side.

**Fix.** A login waits up to 2 s for the lease. An open session checks it every second, and ends after 5 s without it. The node closes the connection
instead of sending an error, which a client takes as final, so the client tries the other nodes and continues later.

**Rejected.** A check of each batch would stall ingest whenever one read of the store is slow.

**Test.** `IsolatedIngestTest`. **Cost.** One virtual thread per ingest session.
