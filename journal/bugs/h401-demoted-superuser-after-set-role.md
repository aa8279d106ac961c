# H401, J7: a demoted superuser keeps rights after SET ROLE

A superuser ran `SET ROLE`, and was then demoted or dropped. Its session still committed `CREATE USER ... SUPERUSER`, and fetched from its cursor
after `RESET ROLE` (tools/repro/definitions/set_role_outlasts_demotion.py). New statements checked both roles, but a commit and a cursor
remembered only the current one.

`Authorization` now holds both roles, and everything that outlasts its statement reloads it. Checking the session's present `role` setting at
`COMMIT` was rejected: `RESET ROLE` or `SET LOCAL` changes it after the DDL. Ending the role's sessions was rejected too, because it races with the commit.

Reading every use of the current role found three more cases:

- A cursor called `pg_cancel_backend` and `pg_terminate_backend` with the rights of its `DECLARE`, even without `SET ROLE`.
- A cursor on a system table kept returning other roles' query texts.
- After `SET ROLE` to a superuser without a password, an isolated node did not confirm revocations for the session's own role. This one was
  read from the code and has no test.
