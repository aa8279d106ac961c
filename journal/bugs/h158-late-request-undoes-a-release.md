# H158: a late request undid the release of objects

**Found by** the simulator, with seed 321749 at 369d7a5f, as the only failure of 10,750 seeds. It has no script.

**How it showed.** A lagging replica's read failed, because a pack that it had just adopted was missing from the store.

**Cause.** A node remembers only what it has released for each collector's last request. An older request arrived after a newer one, and replaced its names.
TCP rarely reorders them, but a request after a timeout waits for a listing, and can be overtaken too.

**Fix.** A request's id is its collector's random prefix and a counter, and a node ignores an overtaken request. The ids of 0.3.0 are random, and are never ignored.

**Rejected.** Keeping all released names would grow without bound, and refuse an object that a later pass retains for a pin.

**Test.** `UnknownReaderTest.delayedRequestDoesNotUndoALaterRelease`. **Cost.** None.
