# H52: a deferred transaction slowed the one that it waited for

**Found by** a simulator seed with log pressure and small disks. It has no script.

**How it showed.** A transaction saved one batch per second, and was not complete after 180 s.

**Cause.** Items above their source's window take turns in the node's memory, and one that cannot be appended keeps its turn for 1 s. A source
whose transaction had been abandoned in favor of a larger one could append nothing, and took a turn after each item of that one.

**Fix.** A deferred source drops its items, and asks for them again when it may continue.

**Test.** `ItemMemoryTest.deferredSourceTakesNoTurn`. The seed passes with this change alone.

**Cost.** The sender repeats at most one window.
