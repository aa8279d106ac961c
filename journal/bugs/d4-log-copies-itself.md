# D4: a full log copied itself without end

Found by an independent test of the log's limits (`tools/repro/stress/log_relocation_never_ends.py`). With 80 sources in an S3 outage,
a node wrote 4,618 MiB in 8 s while it saved nothing, and its log was twice its budget.

## Cause

`EntryRelocator` copied a source once enough had been written since its last entry. The copies of the other sources counted, so with more
than about five sources each round of copies made the next one due. Nothing checked that a copy would free anything, or that the disk had room.

## Fix

A node copies one source at a time, and only one that holds the oldest segment. More than half of the live log must be garbage, which
after a round of copies it is not, and the disk must have room for the copy. Copies are written in frames of a sixteenth of a segment.
With the source's window as the frame size, their padding could itself have been half of the log.

Two new triggers keep garbage from filling the log behind an open transaction, and on a nearly full disk.

## Tests

`FullLogTest.fullLogOfManySourcesIsNotCopied`, and the simulator's `FULL_LOG_IS_IDLE`.

## Cost

None found. A stalled source is copied later if the other sources have much live data.
