# A6: a one-node cluster dropped saved transactions after one corrupt byte

Found by an independent test of the log (`tools/repro/log/single_node_corrupt_log_header.py`). With one byte flipped in the first
frame of the newest segment, the node started without a warning at `saved_sequence` 1 instead of 11, and reused the file.

## Cause

`WalRecovery` took every file with an invalid header for a free one, which is right after a torn first write. The previous segment
then counted as the newest, and no header listed the damaged one.

The same mistake had a second form. A damaged last frame counts as a torn write, however long ago it was synced and acknowledged.

## Fix

Each frame names its generation. Recovery now looks for a valid frame in a file without a valid header. After a torn first write, such
frames are of the file's previous use, and so older than the newest segment. A newer one proves corruption.

A log whose last frame has an entry gets an empty frame once it has been idle for 50 to 150 ms, or when it is closed. Damage to the entry then has a
valid frame after it. Earlier releases read an empty frame, so the format is unchanged.

That left a frame of the last 150 ms before a crash (`tools/repro/log/single_node_corrupt_last_frame.py`). An entry of a group with one voter
therefore counts as durable only once the empty frame is synced too. With more voters, a restarted member counts in no quorum until it has caught up,
so it needs no second sync. A marker in another file would also reveal a truncated segment, but it would be a new format, and was not built.

## Tests

`WriteAheadLogTest.corruptHeaderOfTheNewestSegmentIsCorruption`, `damagedLastEntryOfAnIdleLogIsCorruption` and, against a false
alarm, `tornHeaderOfAReusedFileIsNotCorruption`. `SoleCopyTest` cuts the power right after an acknowledgement.

## Cost

One 4 KiB write when the log goes idle, and a read of each file without a valid header at start-up. A source with one
copy has two syncs per group commit.
