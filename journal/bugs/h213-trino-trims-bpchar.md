# H213: Trino lost the trailing spaces of an unbounded `bpchar`

An independent review of the clients suspected it, and a test through Trino showed it. It has no script.

**Cause.** The plugin reads a type that Trino lacks through a cast to `text`, which trims a `bpchar`. The manual promises PostgreSQL's text format.

**Fix.** It reads such a column, and a `char` longer than 65,536, through `concat`, which uses the output format. Conditions use the same expression.

**Test.** `TableScanTest.keepsTheTrailingSpacesOfAnUnboundedChar`.

**Cost.** A Trino query that relied on the trimming needs `rtrim`.
