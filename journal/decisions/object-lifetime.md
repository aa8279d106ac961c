# Deleting by reference, and keeping unreadable tables

## Problem

Release 0.2.0 lost intact data in two ways, both reproduced through public interfaces.

- A replica that could not read one file gave up its table, and a leader wrote a checkpoint without that table once its
  log was 30% full. One node's zeroed S3 responses were enough. Which object was corrupt came from a regular expression
  over an error message.
- Replaced objects were deleted 5 or 30 s after a checkpoint. A pin on a paused replica then lost its files.

## Unreadable tables

| Option | Result |
| --- | --- |
| Fail the whole replica | Simplest, but one bad file stops every table of the source, and so the cluster's snapshot. |
| Carry the table's old manifest entry into new checkpoints | The log could still not be truncated, so it gains nothing. |
| Serve the other tables, upload nothing, and stop the sender | Chosen |

The sender stops at a tenth of the node's log budget. The log relocates a stalled group's entries once the others have
written four times their size, so a larger share could fill the log before that and stop every source of the node.

A reload cannot be the operator's decision, because it arrives behind the transactions that backpressure holds. Hence the
command `discard-unreadable-rows`, which only the leader accepts: a damaged leader means that no healthy replica is available.

## Deletion

| Option | Result |
| --- | --- |
| Each replica reports all its references | 45,000 names per report at the target size, and a report is out of date when it arrives. |
| Each replica reports the oldest checkpoint that it needs | One cursor keeps everything that is written while it is open: 200 MB/s at the peak. |
| The uploader names its candidates, and each node releases or keeps each one | Chosen. Messages follow the garbage, and a release also refuses later opens, which closes the race. |

Downloading a replaced file whole before its deadline, which `FileRetention` did, is gone.

A node that stays down must not fill the object store, so it is given up after 120 unanswered requests. That is a count
of time, but it decides only that a replica restores again: the checkpoint and the pins' checkpoints are kept regardless.

## What failed

- The first version asked only the nodes that its process had seen in a placement, and relied on former replicas to
  register themselves once a second. Seed 18 of the simulator restarted the uploader, which deleted a pinned file within
  0.6 s. A new collector now asks every node, until that node says that it references nothing.
- A pass ignored a replaced manifest that it could not read, and so deleted a pin's checkpoint when only the uploader's reads
  were zeroed. Two of 3,000 seeds found that. Such a pass now fails.
- A dropped source's first pass met the other replica before that had closed its store, and the next came 12 s later. Those
  passes now start 100 ms apart.

With the check that stops a damaged uploader removed, 20 of 300 seeds lose rows, the first of them seed 0.

## A damaged manifest

Keeping each manifest's bytes on the heap would tie repair to its format. A running replica has the whole state, so it
writes a new checkpoint with a new base of deletions instead.
