# H226: a subquery's looser `max_staleness` hint replaced the query's

An independent test of the core saw it once; it has no script. A query with `max_staleness(50ms)` answered from an older snapshot.

The parser kept only a statement's last hint. It now keeps all, and the strictest applies, since the statement has one snapshot.
`ExportTest.strictestStalenessHintApplies` shows it. The fix has no cost.
