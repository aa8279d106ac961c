# Storing and sending passwords

## Problem

Source passwords were in every catalog version. Catalog versions are also copied to data directories and logs, so erasing
old versions does not remove a password.

## Options

| Option | Result |
| --- | --- |
| One cluster key | A rotated password stays readable to whoever has the key and an old log. |
| The ciphertext in an object of its own | Removable, but a change of the cluster key would overwrite objects, which are otherwise immutable. |
| A random salt object per URL, with the cluster key | Chosen. Deleting 32 bytes erases every copy. |

A cluster without a security directory has no secret that its nodes share and its object store lacks. A key file beside a local
cluster would make each restore need it, and would protect nothing from users who can log in as the administrator anyway. There
the salt alone is the key.

## Ingest without TLS

Refusing the password would have broken local clusters whose roles have one. An exception for loopback would still send it
through a tunnel or a proxy. SCRAM costs one round trip per connection and breaks no client. HTTP keeps Basic authentication
for browsers and Prometheus, so commands refuse there.
