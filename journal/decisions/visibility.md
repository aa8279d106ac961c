# Visibility: a current bitmap and an undo chain

## Problem

Retina builds a snapshot by copying a base bitmap and applying every chain entry up to the snapshot. Its chains are
linked blocks of 8 entries. For 1 M rows that took 6 µs with an empty chain, 0.27 ms at 10%, 16.8 ms at 45% (12 times a
one-column scan) and 36 ms at 90%. One contiguous array, still applied forwards, took 1.6 ms at 45%.

## Choice

Keep the *current* bitmap, and undo the entries newer than the snapshot from the chain's tail. `VisibilityBenchmark`,
524,288 rows, 1,000 entries to undo: 5.6, 8.8, 8.5 and 8.6 µs at 0, 10, 45 and 90%, against 600 µs for summing a column.
The cost moves to old snapshots, so their entries collapse into one Roaring set per interval between pins.

A pin captures the source's current list of row groups. A replaced row group is frozen, and already has every deletion up
to any pin that can see it. The plan was to map pinned sets onto the new file at each rewrite; that turned out to be
unnecessary, because an old pin never sees a new file.

The previous checkpoint's watermark is treated as one more pin. The next increment is then that pin's set plus the
remaining entries, and needs no second journal of deletions.

## What went wrong

- **Chains were most of what the collector copied.** With 32 stores and G1, each young collection moved about 75 MB and
  promoted half of it, while history held 80 MB: entries live three seconds, which is the worst lifetime for a
  generational collector. Full-size chunks are now reused. A per-chain reader count decides when that is safe; if a
  reader is open, the array is left to the collector. Freeing by pin age was rejected, since one long scan would stop it.
  The gain in pause time was not measured by itself.
- **A released pin could return a wrong bitmap.** Collection starts as soon as a pin closes, and a lease can close it
  during a scan. Each read now checks afterwards that the pin is still open.
- **`Arena.ofShared().close()` was avoided, not measured.** It handshakes with every thread, and a node unmaps about a
  hundred files a second. Each mapping is owned by a parked virtual thread with a confined arena instead.

## Not built

While one source is down, a replica could keep only the stalled snapshot and refuse the timestamps after it, and then no
history would spill. But past commit timestamps are valid input, and a gateway's snapshot can be any of them, so exact
history stays.
