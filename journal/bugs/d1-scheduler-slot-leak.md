# D1: a catalog query leaked a scheduler slot

Found by independent tests of definitions and of clients. With views in the catalog, `\dt` after DDL removed one background slot
for good, and after a few rounds every scan hung. Scripts: `tools/repro/definitions/catalog_query_leaks_scheduler_slot.py` and
`tools/repro/clients/catalog_query_leaks_scheduler_slots.py`.

**Cause.** `callBlocking` releases the thread's slot. Binding a view inside it reached `yieldSlot`, which released a slot that the
thread did not hold, and acquired one that nobody returned. A nested blocking call or a wait had the same fault.

**Fix.** `QueryThread.hasSlot` records ownership. Without a slot, a yield only accounts for time and lowers the priority, and
nested blocking calls and waits skip the pool. Changing only `MetadataCache` would have left every other caller.

**Test.** `QuerySchedulerTest.blockingCallThatYieldsNestsAndWaitsKeepsTheSlotCount`. **Cost.** One field test per yield.
