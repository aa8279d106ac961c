# One install step, and checkpoints that any replica can continue

## Problem

Retina's rewrite gives rows new ids, updates the index for each, and writes deletes to both files meanwhile. A delete
that resolves the old location before the index update and appends after the swap is lost. Its checkpoint rewrites every
bitmap, and it has no second replica.

## Choice

Row ids never change, so a rewrite does not touch the index. The job copies the deletions up to the watermark in the
background, and the replay thread copies the rest and swaps in one step. `RewriteRaceTest` has 66 cases; 12 fail without
the second copy and 46 without the first.

| Question | Options | Chosen |
| --- | --- | --- |
| How does a follower free its buffers? | At checkpoints only: 10 s of rows, estimated at over 1 GB per node at peak | Small announcements in the log, best effort. Each checkpoint's manifest repairs lost ones. |
| What does a checkpoint do with buffers? | Write a separate copy and keep them; or wait for their normal flush, which drops rows that replay from the cut still needs | Flush them. Nothing is written twice, and followers adopt the files. |
| Where is the cut? | At the horizon, which needs no history but stops log truncation while a source is down | At the replay position, with the history above the horizon |
| Transactions that span batches | Apply at once and roll back, which a lock-free reader cannot tolerate | The log holds the fragments until the commit is saved. |
| Files that pins or followers still read | Track them across nodes | Nothing: a mapping outlives the deletion. With S3 [that no longer holds](object-cache.md#files-whose-objects-are-deleted). |

Rewrites are chosen by rows freed per row copied, with a file counted as 21,845 dead rows. They must break even until
28.5% of a table's rows are dead. Merging counts only if it triples the largest input, which bounds how often a row moves.
These constants were not tuned; `docs/internals/storage.md` has what they cost.

## What went wrong

- **The model test lost data at seed 41.** A follower became the uploader while it was adopting an index run. The run
  arrived after its first cut, so that checkpoint made it garbage, and the second checkpoint referenced it. A cut now
  waits for adoptions. Twelve seeds had passed; it took a hundred. The same reasoning showed a second way in, a new term
  that begins before the last manifest has been read, and that now waits too.
- A run that others covered was kept when it was the one being added. Merging it with its neighbor could then claim a
  range with a gap. It was found by reading, and every covered run is now removed.
- An idle source writes no checkpoints, so files emptied by a truncation after the last one would never have been
  deleted. Removing a file now sends an empty announcement, which counts as a change.
