# Corrupt objects, lost logs and stalled sources

## A corrupt object

One corrupt file made every restore of its source fail, with `55000`. The documented reload was saved but never replayed.

| Option | Verdict |
| --- | --- |
| Drop the table's rows, and go on applying its changes | Wrong answers. Partial updates would find no row, and a healthy replica adopts the files that result. |
| Log an entry that drops the table on all replicas | Destroys the good copy of a healthy replica. |
| Keep the table's log until the repair, and write no checkpoint | At peak rate the node's log is full in about 80 s, which stops all its sources. |
| **The replica loses the table, and only consumes the row ids of its changes** | Chosen. It uploads nothing for the table, row ids stay equal on all replicas, and a truncation ends the state. |

A checkpoint stores that state as a table epoch with missing data at the lowest timestamp, so the manifest's format is
unchanged. That checkpoint makes the loss permanent, so it waits until the log needs it.

For a repair we considered having the healthy leader rewrite the file under a new name. Its checkpoints would then fail for
ever if its own copy were corrupt too. Verifying a cached copy and uploading it under the same name needs no leader.

Still open: a corrupt manifest or deletion object stops the source on that replica. A replica that restored a checkpoint
without the table keeps it lost until its next restore, even if a healthy leader uploads the table again.

## Lost logs

A manifest has no sequence, so a checkpoint alone could not continue a source. A new field would have changed the format
for 0.1.0 nodes in a rolling upgrade. Each checkpoint now uploads a small `position` object first, which they ignore.

Writing the command showed a second defect. A source with three empty disks starts again at index 1, and its first
checkpoint, 10 s later, reused the names of the lost log's first objects. A source without a watermark now writes none.

## The time for a repair

A leader that had lost a table first postponed its checkpoints until its oldest entry held 30% of the log. That measure
counts what all sources have written since, so with 52 sources at 116,000 changes/s the rows were dropped within 9 s of a
restart. It now counts the source's own entries. That alone was not enough in the simulator: the source held the others'
segments until the log was nearly full. Its entries are therefore copied forward once the others have truncated theirs.
The first rule for this compared only sizes, and also copied a single source's entries during an object store outage.

The manifest names the corrupt object, so that the error still does after the drop. The field is absent for every other
table, because 0.1.0 refuses unknown fields.

## A source without a quorum

It cannot truncate, and segments are freed in order. [replicated-log.md](replicated-log.md) removed the copying of entries,
because idle sources no longer needed it. It is back for stalled ones. Appending the entries again as ordinary records would
lose the later ones in a crash halfway, since an entry replaces everything from its index on, and a stalled source can be
larger than one atomic frame. So a copy is a record type of its own, and the segment format has version 2.
