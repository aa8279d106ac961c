# Leads from the independent tests of the fixes after 0.5.0

None has a script. "Read" means that the case comes from reading the code, and "seen" that it showed at least once.

| Area | Lead | Evidence |
| --- | --- | --- |
| Queries | With every node's S3 stalled, concurrent queries failed with `53200` more often than in 0.5.0. [A likely cause is fixed](bugs/hang16-cancelled-query-fails-its-role.md), but the case was not repeated. | Seen |
| Sources | An idle slot's `catalog_xmin` can lag. During an upgrade, the two releases rank a cut-off node differently, so a source's leader may alternate. | Read |
