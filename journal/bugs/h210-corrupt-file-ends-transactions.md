# H210: one corrupt file kept a restarted replica from serving a transaction's other tables

An independent review suspected this of deferred tables, which `DeferredChangesTest` already ruled out. A test with a corrupt trailer in a table that is not deferred showed it. It has no script.

**Cause.** `pinCheckpoint` refused the whole checkpoint if any table's file could not be opened.

**Fix.** It returns the pin. Only a query of that table fails, with `XX001`, and continues on the other replica as for a live store. The pin keeps its error
after its store closes; it used to say that the table had been repaired.

**Test.** `DeferredChangesTest.checkpointWithACorruptFileServesItsOtherTables`.

**Cost.** After a repair, the table stays unreadable through a pin that was opened before it.
