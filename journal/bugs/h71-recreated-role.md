# H71: a re-created role inherited its namesake's sessions and logins

**Found by** an independent test of definitions, as a lead. Script: `tools/repro/definitions/recreated_role_inherits_access.py`.

**How it showed.** After `DROP ROLE analyst; CREATE USER analyst`, the new role read the statements of the old one's sessions, and could end them.
A search for the same mistake found worse. A client that delayed its SCRAM proof until after that DDL logged in as the new role, even a superuser,
with the old password. The same worked across `ALTER ROLE ... PASSWORD`, on the SQL and the ingest port. And a node that was cut off opened a
session for a replaced password, which worked once the node was back.

**Cause.** A name was taken for an identity, and a login never asked whether the node's catalog was current.

**Fix.** Sessions and signals carry the role's id. A SQL session or an `admin` request starts from the role that was authenticated. The node confirms its
[rights lease](f2-revoke-misses-paused-node.md), and then requires the same id and verifier. The confirmation follows the password check, so an
unauthenticated client causes no request to the store. An ingest login requires the verifier with which its exchange began.

**Rejected.** Ingest logins and `/metrics` do not wait for the lease. Three members must be able to save without the store and the other nodes, and an
isolated node must be observable. A member that has not heard of a new password therefore accepts the old one, and it takes two such members to save anything.

**Tests.** `RoleIdentityTest` and `AuthenticatorTest`.

**Cost.** A node that reaches neither the store nor a majority refuses the login, where it refused the first query. Sessions on a 0.3.0 node are still matched by name.
