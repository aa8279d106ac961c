# VACUUM FULL replaces every older object, and checks the result

A deleted row's values stayed in data files, packs, index runs, symbol tables, reused log files and S3 caches, without a bound.

| Option | Assessment |
| --- | --- |
| Rewrite only the files with dead rows | A file without any can have inherited a symbol table with fragments of deleted text, and a pack keeps files that were replaced long ago. |
| A purge record in the catalog and the log | It would survive its session, but needs a new entry format and recovery rules. |
| **The session polls every node** | Nothing is stored. The uploader skips one object number once its horizon has passed and its earlier jobs have ended, and replaces what is below it. Completion is observed: a listing shows that those objects are gone. This is the only one that was built. |

The price is that a new uploader, or a repeated statement, rewrites the table again.
Each node then deletes its log files twice, because a group that cannot truncate may copy its entries to a newer file.

## What the search for deleted values found

`tools/repro/storage/erasure_history.py` searches all files for deleted keys, values and text fragments. Its first run found them in log files that had been
created after the deletion: a frame was padded to a block with whatever the reused buffer held. The padding is now zeroed.

## After a kill

A process does not know whether its predecessor's commit can still arrive, so the statement left those files to the collector, whose second round is two minutes after the start.
`erasure_history.py --fault kills` passed only if the files were deleted before the kill. The statement now applies the collector's rule itself: a minute without a reference.
