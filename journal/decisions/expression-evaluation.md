# Expression evaluation

## Problem

Every result must be PostgreSQL's, including numeric scale and overflow errors, and the expressions of TPC-H and the
dashboards must run at the speed of a scan. The library is large (over 500 overloads), so most of it must also be cheap
to write and to read.

## Choice

There are two tiers behind one interface, `Kernel`. Comparisons, integer and numeric arithmetic, casts, `LIKE`,
`date_trunc`, `extract` and `substring` are loops over primitive arrays. Every other function is a lambda over one row
of boxed values. The boxed form of an operator is also the fallback of its loop, so the rare cases exist once.

- **Overflow.** A branch per row stops the JIT compiler from vectorizing. The loops OR the operands' magnitudes together
  instead, and a batch is repeated with exact checks only if those bounds cannot rule overflow out. Numeric NaN is the
  greatest long, so it takes that path with no test of its own.
- **Numerics** stay scaled longs while a batch fits, and become byte strings otherwise.
- **Dictionaries.** The largest subtree that depends on one string column is evaluated once per dictionary entry. That
  starts only after as many rows as entries have been seen, so it at most doubles the cost. An error abandons the
  dictionary, because the failing entry may belong to no row of the query.
- **Constants** are cached vectors. Only `+`, `-` and `*` have a loop that reads one array instead of two. Code
  generation was not tried: it would add compilation to every new query, and the analysts' literals never repeat.

## Measurements

Nanoseconds per row, 2,048-row batches, on a 32-core machine shared with other builds. These are single runs of a
throwaway loop in one JVM; unchanged cases differed by up to a factor of 2 between runs.

| Expression | First version | After the change |
| --- | --- | --- |
| `price * (1 - discount) * (1 + tax)` on longs | 3.7 | 2.9 (unchanged) |
| The same with `price` as byte strings | 95 | 61 (unchanged) |
| `a < b` | 0.7 | 0.7 (unchanged) |
| `LIKE` on a dictionary; on 50-byte strings | 1.8; 48 | 1.1; 42 (unchanged) |
| `date_trunc('day', t)`: its own loop, with a constant divisor | 7.5 | 1.8 |
| `date_trunc('month', t)`: a cache keyed by the local date | 43 | 4.0 |
| `x * x + x` on doubles: a loop instead of a lambda per row | 7.2 | 3.1 |
| `jsonb ->> 'key'`: no string builder or pattern for plain tokens | 1,200 | 740 |
| `t1 - t2 > interval`: intervals and their keys written straight to one array | 185 | 28 |
| The first expression again: a loop for a constant operand (best of 20; within the noise) | 2.4 | 2.0 |
| Numeric division | 229 | 198 |

The wrong guess was that a shared `mapLongs(function)` loop would be inlined per caller. Its call site is megamorphic,
so it costs about 5 ns per row. It remains for the less common functions.

Still slow: numeric division (boxed, about 200 ns), and a `CASE` whose numeric branches have
different scales, such as `THEN price ELSE 0` (28 to 47 ns). That `CASE` cannot stay on longs, because PostgreSQL keeps
each row's scale and a sum's scale depends on it.
