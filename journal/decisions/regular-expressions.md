# Regular expressions

## Problem

`regexp_replace`, `substring` and `regexp_match` must pick PostgreSQL's match, and no pattern may occupy a core without
bound. The first engine mapped sets of positions through the syntax tree, on decoded code points. It was short and right,
but the four pattern queries of `livemirror queries` took 5 to 43 times as long as in DuckDB.

## Options

CPU nanoseconds per row of the suite's data, from UTF-8 bytes, best of repeated passes on a shared machine:

| Engine | A URL filter with a literal | Character classes in sentences | A group of an anchored URL pattern | Semantics |
| --- | --- | --- | --- | --- |
| `java.util.regex` | 175 | 1,622 | 606 | The first alternative wins, where PostgreSQL takes the longest. It backtracks exponentially. |
| Joni 2.2.1 | 183 | 2,288 | 868 | The same |
| RE2/J 1.8 | 204 | 9,599 | 4,410 | No lookaround, and no rule that makes a whole pattern non-greedy. Unlike RE2, it has no DFA. |
| Lazy DFA (chosen) | 66 | 317 | 503 | PostgreSQL's |

## Choice

`LazyDfa` builds states on demand. An assertion (an anchor, a word boundary or a lookaround) is a state with one transition
for each result of its test, so no second engine is needed. A backward automaton finds where matches start, and a forward
one where they end. Groups are assigned as PostgreSQL does, with automata for the parts on each side of a boundary.

Groups need several passes, so they were barely faster than backtracking. Skipping the rest of the text in a state that
every character leads back to, as in `.*$`, was the largest of the changes that took `regex_replace` from 883 to 549 ms.

A vector search for the pattern's longest literal in each row cost 16 ns in calls alone. Searching a whole batch at once
took `like` from 88 to 60 ms and, with a tighter inner loop, `regex_filter` from 165 to 130 ms.
