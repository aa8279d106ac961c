# F4: the last superuser with a password could be demoted

Found by an independent test of access control. Script: `tools/repro/definitions/last_superuser_without_password.py`.

**Cause.** The check counted superusers with `LOGIN`, although one without a password is refused with a `security_directory`.

**Fix.** With a `security_directory`, every DDL edit must leave a superuser that has `LOGIN` and a password. That also covers
`PASSWORD NULL` and `DROP ROLE`.

**Test.** `SecureDeploymentTest.lastSuperuserWithAPasswordStays`. **Cost.** None.
