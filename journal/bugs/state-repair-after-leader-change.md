# A damaged connector state was not repaired after a change of leader

`SourceLifeCycleTest.damagedStateIsRepairedOrReplacedByAReload` failed once on a loaded machine: the state object stayed damaged, and another node reported an
error for the source. By the logs' times, the leadership had moved just after the damage, to a node that had not yet cached the newest state. Only the
leader repaired the object, so the one intact copy went unused.

Each member that does not lead now repairs the newest state from its cache too, which costs it one read every 10 s. That test then passed. `PostgresFollowerTest`
starts from the state after that change of leader. There is no script.
