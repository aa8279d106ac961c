# E5: a bulk load from many sources stopped nodes

**Found by** an independent test of the limits, with `tools/repro/stress/bulk_load_exhausts_node_memory.py`. The overflow of the
connections' queues had been seen in [a promise check](../decisions/independent-check.md).

**Symptom.** 150 sources inserted rows of 1.1 MB into nodes of `1g`. Nodes ran out of heap or of direct memory within 30 s.

**Cause.** A source's window shrinks with the number of sources, but always admits one entry of any size. Nothing bounded the sum: in a sender's
queue, in a read for replay or for a peer, in the connection's queue, or in a partly received frame. Each of 32 threads also kept a
read buffer as large as its largest entry.

**Fix.** `SharedWindow` grants bytes to a node's groups in order. There is one for the entries in flight to each peer, which also bounds what
waits for that peer's disk; one for replay; and one for senders' items. An item without a share is dropped, and requested again once it has one. A
holder that cannot append gives its share up after a second, so a full log keeps no other source out. `FrameGate` stops reading a connection at the
header of a large frame until there is memory for it. The limit of unsynced entries follows the heap, and bodies are read 256 KiB at a time.

**What failed.**

- At first a holder could wait for its own bytes: items after a gap filled the window, and the missing one was never requested. The
  simulator showed it as a stall until the next seal.
- A grant then stayed for its whole timeout when the item had been relayed meanwhile. No node exited, but 485 of 600 transactions were saved in 120 s.
  A poll that shows nothing missing now returns the grant, and the script passes in 52 s with its start.
- Holding items back by not reading their connection was rejected: the connection also carries the polls and control entries that free a full log.

**Tests.** `SendWindowsTest`, `SharedWindowTest`, `ItemMemoryTest` and `FrameGateTest`. The simulator's small windows exercise all three windows.

**Cost.** A few comparisons per item and per cycle of a group. Beyond the windows, items are sent twice, and epochs are sealed more often.
