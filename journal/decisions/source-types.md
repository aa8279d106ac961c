# Source types

## Problem

The connector gave the type text to every column whose type the mirror lacked. Queries then ran without error on the wrong
semantics: `status >= 'shipped'` compared an enum's labels alphabetically, and `upper` of a range changed its letter case. On a
logistics schema, 45 of 115 queries differed from PostgreSQL, most of them for this reason.

## How values are stored

| Option | For | Against |
| --- | --- | --- |
| A binary form per type: an enum's rank, money as a long, packed arrays | Range filters and sums run on longs | A rank changes when a label is inserted, and shards have different labels during a migration. Files, logs and the index codes of existing tables would all need a rewrite. |
| The source's output text, with the meaning in the catalog (chosen) | No data format changes. A migration, a new label and text to citext are catalog updates. | Sorts and sums parse each value. |

Only the second was built, so its cost was not measured against the first. `DataType.getStoredType` is the boundary: batches,
files and the primary index see text. A citext key is indexed by its bytes, which is right because PostgreSQL sends the old key
whenever the bytes change. Equality of enums, money and addresses is equality of their text, so filters, key lookups, grouping and
the aggregate cache keep the paths that text has (`ValueOrder.getEqualityType`).

An array has two byte forms, the stored text and the computed list of lengths. The first byte tells them apart.

## What a type carries

Labels, the money format and the collation are part of `DataType`, not of a session or a registry. A fragment on another node
needs nothing besides its plan, and a cached plan is invalid as soon as a label is added. Explicit and implicit collations are not
told apart, so any two different ones in one operation are refused.

The money format is derived from two amounts that the source prints. The JDK's currency formats come from CLDR, and PostgreSQL's from
the C library, so they could not be relied on to agree.

An opaque result is declared as text. With its real OID, a driver asks for the binary format of `point` or a range, which the
mirror cannot produce.

## What failed

- The first `IN` list used the equality type for the column, but order keys for its constants, and matched no inet or money value.
  The differential test found it in 6 of 6,000 queries.
- `ARRAY[tags]::text[]` had always cast the inner array to text. It took array columns for the generator to reach it.
- A money default was parsed in the source's locale, although it is stored in C's. That stopped the source.
- With `hstore` installed, PostgreSQL finds `'...' ? text` ambiguous. The sample tables use `tsvector` instead.
- Opaque types made 9.7% of the generated queries refusals. The guess was that their literals did, but preferring columns only
  lowered it to 9.1%.
