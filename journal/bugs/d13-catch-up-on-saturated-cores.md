# D13: a restarted node on saturated cores stayed unready

**Found by** an independent check of the promises ([finding 13](../decisions/independent-check.md)).

**How it showed.** The node's catch-up threads had 1.3 s of CPU time in 43 s, and its sources had no fault tolerance meanwhile.
In one run each of `tools/repro/log/restart_on_saturated_cores.py`, release 0.3.0 was not ready after 90 s, and the fixed build was after 54 s.

**Cause.** A replica replayed at nice 10 until it had caught up, which it never does if a tenth of a core is slower than the sender.

**Fix.** After 20 s of catching up, replay continues at the normal priority. The restore of a checkpoint keeps the low one, because its
work is bounded.

**Rejected.** Always using the normal priority brings back the lag during ordinary rejoins ([rejoin.md](../decisions/rejoin.md)), whose catch-up took 8 s.

**Test.** `CatchUpPriorityTest`.

**Cost.** A catch-up of over 20 s competes with the node's other sources, and can raise their lag.

The other half of D13 is [a corrupt file that stopped its source](d13-corrupt-file-stops-its-source.md).
