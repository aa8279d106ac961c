# DDL in transactions

## Problem

psycopg and SQLAlchemy open a transaction before the first statement, so users run DDL inside `BEGIN` without asking for
it. The catalog is a sequence of immutable versions in the object store, with no locks.

## Options

These were compared by their behavior; none was timed.

| Option | Result |
| --- | --- |
| Refuse DDL in a transaction block | Fails with those drivers' default settings |
| Apply each statement at once | `ROLLBACK` silently keeps the change, and a failed script leaves half of its objects |
| Keep the edits in the session, and store them at commit | PostgreSQL's behavior, and a script of 48 `CREATE SOURCE` statements is one catalog version |

## Choice

The third. A statement compiles to an edit that refers to objects by name. It runs on the session's private catalog, for
its errors and for later statements, and again on the newest catalog at commit. A savepoint is a reference to the list of
edits. Work outside the catalog, such as dropping a replication slot, follows the commit.

Other nodes do not know the private catalog, so a query cannot scan a table that has uncommitted changes.

## What was wrong at first

- Privileges were read from the private catalog. Any role may change its own password, so it could start that in a
  transaction and keep its rights after a `REVOKE`. Now only a superuser's rights come from the private catalog, and each
  edit checks its role again at commit.
- A view over `SELECT *` gained the columns that were later added to its table, and exposed them to the view's readers.
  A view now has exactly the columns that it was created with.
