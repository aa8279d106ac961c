# C16: a cached statement failed with XX000 after DROP VIEW

**Found by** an independent test of definitions: `tools/repro/definitions/cached_plan_of_dropped_view.py`.

**How it showed.** About 40% of the statements that had read a dropped view failed on that node until it restarted.

**Cause.** The plan cache verified its dependencies in hash order, so it could ask for a view's names before it had verified the view.

**Fix.** It verifies them in the order in which the planner asked, in which a view precedes its names.

**Rejected.** Catching the exception would hide other defects.

**Test.** `ConcurrentDefinitionTest.cachedPlanOfADroppedViewIsPlannedAgain`.

**Cost.** None.
