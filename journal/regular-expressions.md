# Regular expressions

## Problem

`regexp_replace`, `substring` and `regexp_match` must pick PostgreSQL's match, and no pattern may occupy a core without
bound.

## Options

| Option | Why not |
| --- | --- |
| `java.util.regex` | It takes the first alternative that matches, and PostgreSQL the longest: for `a\|ab` on `ab` they return `a` and `ab`. It also backtracks exponentially and recurses on long input. |
| RE2/J in longest-match mode | It has no lookaround, and no rule that makes a whole pattern non-greedy from its first quantifier. Not tried. |
| Sets of positions through the syntax tree | Chosen |

## Choice

`RegexSearch` maps a set of start positions to the set of end positions for each node, forward or backward. One backward
pass finds every position at which a match starts, and one forward pass finds its ends. Groups are then assigned by
intersecting the forward set of a prefix with the backward set of the rest, which is PostgreSQL's rule stated directly.
The matcher is under 200 lines and has a step limit.

It takes about 700 to 800 ns for `spec[a-z]+ req` on 50-byte strings, on a shared machine. On a dictionary-encoded
column that cost is per distinct value. A DFA for the boolean operators is the next step if that matters.
