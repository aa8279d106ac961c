# J11: with 64 KiB pages, an eviction zeroes other native memory

`SegmentQueues.releaseSegment` passed `MADV_DONTNEED` a length that was rounded down to 4 KiB. Linux rounds it up to whole pages, so an ARM64 kernel
with 64 KiB pages also zeroed what followed a dedicated segment: another buffer, or the allocator's header. The man page showed it, and
tools/repro/storage/large_pages_zero_foreign_memory.py confirmed it with a model of the call. No such kernel was available to test.

| Option | Result |
| --- | --- |
| Skip the call for dedicated segments | It leaves the same fault in the standard segments of small pools, and in any later caller. |
| Set the 4 KiB constant to the real page size | It is also the unit of stored file layouts, which must not depend on the kernel. It is now named `IO_PAGE_BYTES`. |
| Round inward to the real page size | Right, but tests on x86 would never run the arithmetic that ARM64 runs. |
| Round inward to the real page size, and at least to 64 KiB | Chosen. A range's partial units stay resident until `free` or their next use. |

`NativeMemory.releasePages` is now the only way to make that call; `adviseRange`, which rounds outward, has only harmless hints left.
`NativeMemoryTest` checks the exact bytes.
