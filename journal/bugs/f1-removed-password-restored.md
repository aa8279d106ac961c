# F1: a restart restored the first superuser's removed password

Found by an independent test of access control. Script: `tools/repro/definitions/restart_restores_removed_password.py`.

**Cause.** `Node.setFirstPassword` took "no verifier" for "new cluster", and wrote a role that it had read before the update.

**Fix.** The first password is set only while no superuser can log in with a password, tested inside the update. With F4, that state
cannot return. A flag in the catalog would not have covered passwords that 0.3.0 removed.

**Test.** `SecureDeploymentTest.removedPasswordStaysRemovedAfterARestart`.

**Cost.** A cluster that already has a superuser with a password when it gets a `security_directory` uses that superuser.
