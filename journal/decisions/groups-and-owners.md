# Groups and owners

Rights had to be granted per user and table. The aim was PostgreSQL's model, with no change to the rights of an existing role.

- `PUBLIC` is a role entry with id 0, so the code that moves and revokes grants during a source's migrations covers it unchanged.
- Ownership is not a grant. That code removes grants on views, and a view that lost its owner would read with a superuser's rights.
- What a superuser or a source creates has no individual owner. A demoted superuser thus keeps nothing, as before, and one set of default privileges covers tables that a source creates.
- Their schemas give `USAGE` to `PUBLIC`. PostgreSQL's default would have broken every script that grants only `SELECT`.

`GroupPrivilegeTest` compares 18 combinations of rights on 12 read paths with PostgreSQL 18.
