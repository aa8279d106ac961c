# J6: SET REFERENCE SOURCE changes a view's answer

A view joined two tables on `_source`. Making one a reference table changed its sum from 120 to 100, where the manual promised `2BP01`
(tools/repro/definitions/reference_source_changes_view.py). The check of views compared columns and types, but not the sources that a scan reads.

| Option | Result |
| --- | --- |
| Refuse only for views that use `_source` | `DROP REFERENCE SOURCE` still multiplies every other view's sums |
| Refuse every change in the statement | Retiring or excluding a shard would need the views, and so their grants, dropped. The tutorial's `DROP REFERENCE SOURCE; DROP SOURCE` would fail. |
| Compare the scanned sources at the commit | Chosen |

At the commit, the transaction can have replaced the view, which keeps its grants, or dropped the other sources. One copy can replace
another, since a reference table declares them equal, unless the view reads the table's `_source`.

The first version recognized a replaced view by inequality. Below feature level 2, a view that is replaced with its own text is equal, so the
remedy in the error message failed. The check now compares instances.
