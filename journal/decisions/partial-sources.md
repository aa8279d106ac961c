# Leaving out a source below a view

**Problem.** A reader of a view could set `excluded_sources`, and so remove the rows that the view's `NOT EXISTS` or threshold relies on. Three classes guessed from the plan whether a view
masks anything. After six fixes a ratio whose terms cancel out still [leaked](../bugs/access73-weighted-mask-of-a-sum.md#open-access74), because it looks like any other.

**Decision.** One rule, in `PartialViews`: it needs `SELECT` on all the view's tables, or the owner's `allow_partial_sources`. The analysis is deleted.

| Option for nested views | Verdict |
| --- | --- |
| The outermost view's option decides | A reader could wrap a masking view in one of its own. |
| The view that names the table decides | A mask in a view above an open one would leak. |
| Every view needs the option | An owner with all rights would have to open the inner views to their other readers. |
| The option stands for its owner's rights, with which the inner views are checked | Chosen |

`CREATE OR REPLACE VIEW` removes the option, because the new query can mask. A named snapshot's view needs it both then and now.

**Late sources.** `max_late_sources` read one source at an older time than the others, so a view or policy could miss the row that hides another source's. The same rule now applies, also to a reference table.
Such a query is not refused outright: it allows no late source, so it still runs while all are fresh.

**Cost.** A view that masks nothing needs one `ALTER VIEW` before its readers can query around a late shard.
