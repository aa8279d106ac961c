# H42: `RELOAD` of a source with a lost state asked for `RELOAD` again

`SourceLifeCycleTest.damagedStateIsRepairedOrReplacedByAReload` failed once on an overloaded machine, with a change of leader after the statement. It has no script.

**Cause.** Without a state, only the absence of the new slot showed that a reload was due. A session that ended after creating that slot removed the evidence.

**Fix.** `StreamOpener` first saves the position that no slot continues, as other reloads do. It costs one log entry.

**Test.** `SourceLifeCycleTest.reloadOfALostStateContinuesAfterAnInterruption` kills the nodes while the new slot waits for an open transaction.
