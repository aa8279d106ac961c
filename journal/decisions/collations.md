# Collations of mirrored text

**Problem.** In a database whose default collation is `en-US`, `name < 'M'` on `acme`, `Zenith` and `Éclair` counted 2 on the shard and 0 in the mirror. Most PostgreSQL
databases have such a default, usually the C library's.

**Decision.** A column's type carries its shard's collation. ICU's goes through ICU4J, and the C library's through `newlocale`, `strcoll_l` and `strxfrm_l`.
All are deterministic, so equality is that of the bytes: joins, groupings, window partitions, set operations, key lookups and block pruning remove the collation, and need no locale.

## The C library's keys are not its order

The first version sorted by `strxfrm_l`'s keys, and failed its comparison with PostgreSQL. With glibc 2.36 and `de_DE.UTF-8`, on random texts of up to five characters:

| Alphabet | Texts | Neighbors in `strxfrm` order that `strcoll` reverses |
| --- | --- | --- |
| ASCII letters, digits and punctuation, such as `0,0z` and `00z` | 2,537 | 69 |
| Letters with combining accents | 1,324 | 44 |
| Only precomposed letters | 2,565 | 0 |

The guess that glibc 2.28 had ended such differences was wrong. The first level agreed on 12,782 texts in each of eight locales, and `strcoll` showed no intransitive triple among close texts.

| Option | Verdict |
| --- | --- |
| Whole `strxfrm` keys | Wrong, as above |
| Imitate `strcoll`'s later levels in a key | Not built: it would depend on glibc's internal tables and version. |
| Only `strcoll` | Not built: no radix sort, and a native call for each comparison. |
| The key's first level, then `strcoll` among texts that share it (`PartialKeys`) | Chosen |

## Which columns follow their shards

A catalog field that marks altered columns would have needed a migration for the existing ones. `CollationFollower` infers it instead: a column follows while it has
the collation that its shards had, or their default. A type that changes without a new `pg_attribute` row comes from the upgrade, so that column keeps its code point order.

Shards that disagreed on a collation made the column opaque. With defaults mirrored too, that would have disabled all text of a fleet with mixed locales, so only the order is now unknown.

## Traps

- The mirror evaluates a dropped partition's range itself. That was right only because default text sorted by code point, so its internal queries now remove all collations.
- A server on musl reports `en_US.utf8` and compares bytes. The connector therefore sorts a sample on the shard, and the node probes its own locale.
- A constant in the first term of a recursive query has no collation here, and the default on the shard. The query is bound again with the step's.
- Nodes exchange hashes of sort keys. The collations that 0.6.0 knew keep those, because its nodes compute them during an upgrade.

## Cost

A steering run: a million rows of 32 hexadecimal digits, three nodes on two cores of a machine with a load average near 300, the best of five runs in milliseconds.
The columns ran in this order, so ICU's includes the JIT's warm-up. Differences below a factor of two are noise.

| Query | ICU `en-US` | Code point | `de_DE.utf8` |
| --- | --- | --- | --- |
| Equality | 78 | 56 | 67 |
| `count(DISTINCT)` | 224 | 118 | 156 |
| Self-join | 783 | 594 | 714 |
| `LIKE 'ab%'` | 51 | 46 | 63 |
| `<` | 164 | 59 | 232 |
| `min` | 157 | 50 | 196 |
| Full sort | 2,038 | 275 | 2,909 |
| `ORDER BY ... LIMIT 10` | 1,226 | 49 | 1,188 |

The top-N computed each row's key. It now compares a row with its last candidate first.

Four differential test classes also passed once with a collation of the C library on every text column. A cluster of 0.6.0 kept its column's order after the upgrade, and a new column and table got the shard's.

## CPU time

The same million rows, with `city` of 500 values, on three nodes and four shared cores. Each figure is the nodes' CPU milliseconds per query, the best of three interleaved rounds.
Noise is about a factor of 1.5, and the second run followed a restart, so compare within a run.

| Query | Code point | ICU `en-US` | `de_DE.UTF-8` | After the change: code point, ICU, C library |
| --- | --- | --- | --- | --- |
| Equality | 89 | 73 | 65 | |
| Equality that prunes | 6 | 1 | 4 | |
| `count(DISTINCT)` | 370 | 243 | 238 | 320, 262, 318 |
| `GROUP BY name` | 194 | 190 | 204 | |
| Self-join | 1,620 | 1,620 | 1,540 | |
| `GROUP BY name ORDER BY count(*) DESC, name LIMIT 10` | 263 | 2,090 | 2,170 | 400, 665, 790 |
| `ORDER BY city, id LIMIT 10` | 53 | 218 | 407 | 97, 92, 152 |
| `max(city)` | 32 | 198 | 353 | 52, 81, 131 |
| `ORDER BY name LIMIT 10` | 95 | 268 | 350 | 100, 307, 493 |
| `min(name)` | 53 | 220 | 313 | 84, 323, 467 |
| `name < '8'` | 68 | 245 | 343 | 124, 340, 413 |

So the gap in `count(DISTINCT)` was noise. `ValueBound` now compares all of a top-N's keys by value, not only the first, and it and `min` and `max` compare each dictionary entry once.
The last three rows pay one call of the collator per row, of 200 to 400 ns.

## A second comparison with PostgreSQL 18

156 further queries ran under each provider, on 20,000 rows.

- **ICU4J 77's `compare` contradicts its own sort keys**, and ICU4C: it puts `äß` before `aß`, in 14 of 500,000 random pairs of such letters. `<`, `min` and a top-N disagreed with `ORDER BY`. Now it decides only the primary level, and keys break ties.
- **`details ->> 'city'`, `status::text` and the labels of a `CASE` sorted by code point.** `DerivedText` gives them the default of the tables that the statement or view has read.
  One default for the whole catalog was rejected, because adding a PostgreSQL source would reorder MySQL's text. Constants get none, because it would override the code point order of a column that they are compared with.
- Nothing was found in pruning, indexes, cached aggregates under updates and deletes, windows, set operations, domains or arrays.

## What remains

- A range on a collated column skips no blocks.
- Constants alone, whole `jsonb` values, and a table that was defined before its first, staged source keep code point order.
- Nothing compares the shard's glibc or ICU version with the node's.
- Letter case and character classes under the C library follow Unicode, with the Turkish `i`, not that library's tables.
