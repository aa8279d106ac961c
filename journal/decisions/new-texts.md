# The cost of a new text, and slow functions

## Planning

The suites repeated their texts, so they never paid for a plan. With a unique comment in each run, planning had 12% of the CPU time of the star suite at scale factor 0.5, and 62% of that was samples.

| Step, in samples of 1,200 plans | Before | After |
| --- | --- | --- |
| Distinct counts: a table that never grows, and counts of unfiltered columns kept with the sample | 332 | 21 |
| Decoding and evaluating: decoded columns and their hashes kept with the sample | 127 | 54 |
| Matches of join keys | 66 | 39 |
| All planning | 817 | 487 |

The 30 plans are unchanged. On a busy machine an `EXPLAIN` fell from 4.1 to 2.5 ms, of which planning is about two thirds. The rest is flat: the binder has a fifth, and no rewrite has over a seventh.

**Wrong guess:** decoding 90,000 rows was expected to dominate. It had 5%; growing a hash map for each set of group keys had 41%. Results of filters are not cached, because that would only speed up a repeated benchmark.

## Functions

We timed 110 expressions over 100,000 rows against PostgreSQL 15 on one thread. These were the slowest, as multiples of its time:

| Expression | Before | After |
| --- | --- | --- |
| `to_timestamp(ts,'YYYY-MM-DD HH24:MI:SS')` | 16.6 | 2.5 |
| `j = j2` | 13.2 | 0.4 |
| `j < j2` | 13.6 | 14.2 |
| `j ?\| array['x','note']` | 9.5 | 2.2 |
| `ln(d+1)` | 7.4 | 0.3 |
| `j @> '{"dims":{"w":5}}'` | 6.9 | 1.6 |
| `exp(d/1000)` | 5.9 | 6.1 |
| `jsonb_set(j,'{dims,w}','1')` | 4.7 | 2.5 |
| `power(d,0.3)` | 3.6 | 0.2 |
| `j @@ '$.dims.w > 50'` | Its `EXPLAIN` failed | 1.5 |

`j` is a jsonb document of 230 bytes, and `d` a `numeric(10,2)`. The second run had a busier machine. `exp` has over 18 digits there.

- **jsonb** arguments were parsed into sorted maps for each row. `StoredJson` reads the stored text on demand, and writes unchanged parts back as text. Equality compares bytes, and parses only if the first difference can be a trailing zero.
- **Logarithms and powers** of numerics summed series of decimals. A pair of doubles now decides the rounding unless the result is near a tie or has over 18 digits.
- **`LIMIT 1` over six tables** never ended, because the hash table was a product of tables. The limit is now repeated on both inputs of a cross join: 13 ms.
