# B20: a damaged secret blamed `secret.key`

An independent test of the object store damaged an object under `secrets/`, and the source's error sent the operator to `secret.key`. It has no script.

The object is a bare salt without a checksum, so a failed decryption cannot tell which of the two is wrong. The error now names the object, and also
`secret.key` unless the object's size proves the damage. `UrlCipherTest` shows it, and it costs nothing. A checksum would need a new format for a better message alone.

b20-interrupted-load.md has the other half of this bug.
