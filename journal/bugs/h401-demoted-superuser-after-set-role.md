# H401: a demoted superuser keeps rights after SET ROLE (open)

An independent test of access control demoted a superuser whose session had run `SET ROLE`. The session still committed its open DDL, which can undo
the demotion, and fetched from its cursor. Neither a fix nor a script is included.
