# Pacing deletions and spills

## Problem

The long-scan scenarios had only run at 150,000 changes a second. At 3.5 million (11f4286, one run each), both failed in
their last minute: `long-scan` with a p99.9 lag of 373 ms, and `overlapping-scans` with an 11 s stall of every source.

The first guess was the merge of 60 collapsed deletion sets on the replay threads. An estimate gave 50 ms at most, and it
would not stop the log. Sampling the block device once a second showed two causes outside the JVM.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The file system is mounted with `discard`, so freeing a file's blocks occupies the device for about 0.3 s per GB. The end of a pin frees gigabytes at once, and each checkpoint frees hundreds of megabytes. | In a loop of 64 KiB `fdatasync` calls on a shared machine, the slowest took 13 ms alone, 89 ms while 16 threads deleted 1 GB, and 15 ms while one thread did. | `PacedCloser` releases mappings and deleted objects one at a time. After each it pauses twice as long as the release took. |
| Pinned write buffers were spilled without a sync, because nobody needs them after a crash. They stay on disk as long as the pin, so the kernel wrote them back in one burst. | With paced deletion alone, the device wrote up to 1.7 GB a second for 8 s while lag rose to 5 s. | Retained spill files are synced every 2 MiB, like objects. |

A fixed deletion rate was rejected: it is too slow for a device that frees at no cost, and too fast for a slow one.
Truncating a large file in steps is unsafe, because another replica may still have it mapped.

## A measurement that hid retained space

`disk_gib_by_minute` sums a directory, and a pin keeps deleted files only by their mappings. The overlapping scans showed
14.2 and 14.7 GiB while the file system's free space fell by 18 GB. The scenarios now also report the deleted files in the
nodes' memory maps.

## Result

With both changes, among many others, `overlapping-scans` passes at d36f9fa with a p99.9 lag of 55 ms, and a 40-minute
`long-scan` at b3dd131 with 40 ms. Both ran on another machine than the failures. Whether pacing costs anything on a disk
that is near its limit was not measured.

## Surplus log segments

At 3.5 M changes/s, log writes of 20 ms or more took 1 to 3% of the time in most runs, which raised p99 lag from 18 ms to 40 or more.
Sampling `/sys/block/vda/stat` every 4 ms found 17 such stalls in three runs. Each coincided with a discard of 23 to 65 MiB, in most of
them 31 to 34 MiB: the writer had deleted a free segment of 32 MiB, which it did whenever over twice as many were free as live.

The threshold now follows a peak that decays by half a segment per rotation, and a deleted segment is truncated 2 MiB at a time in the
background. On a disk that is nearly full, segments are still deleted at once.
