# ACCESS41: an error showed a password that was in a URL's user name

**Found by** an independent test of PostgreSQL sources. With `postgresql://user&password=x@host/db`, the server's error quoted the whole user name.

**Cause.** Only the database and the parameters were checked for a misplaced password. Encoding `user:password` as a whole has the same effect.

**Fix.** All three connectors refuse a user name that contains `password=`, or a colon while the URL has no password (`SourceUrl.requirePlainUser`).

**Cost.** A user with a colon in its name and no password must be written `na%3Ame:@host`.

**Test.** `MisplacedPasswordTest.passwordInTheUserNameIsRefused`.
