# One queue for all tests

## Problem

CI took 26 to 38 minutes on 32 cores, in three serial phases: two compilations, 116 end-to-end classes on seven forks in no order, and 55 scripts.
No class's duration was recorded. 31 of the scripts showed open bugs, and could pass or fail.

## Options

| Option | Figure | Result |
| --- | --- | --- |
| More Surefire forks | Not measured | Rejected: Surefire cannot mix modules, scripts and static analysis in one order, and a fork count ignores that classes need 0.2 to 3 cores. |
| One JVM for each class, admitted by recorded cores and memory | A short class takes 2 s with its JVM | Chosen. A class has its own log, and a JVM that exits early fails only that class. |
| Only C1 in the nodes and the test's JVM | `AddedColumnTest`, one run each on a loaded machine: 41 instead of 71 CPU seconds, and 29 instead of 39 s | Chosen for the connectors' and clients' classes. The differential, resource and cluster classes keep C2. |
| One cluster for several classes | Not measured | Not built. A class already shares its cluster between tests, and a shared one would let one class's leftovers fail another. |
| The simulator's seeds in parallel | `SimulationTest` takes 99 s | Not built: it is shorter than 39 other jobs, so it does not decide the end. |
| Shards of a long class | `WorkloadCommandsTest` takes 657 s | Chosen, from 240 s. |

A job's average hides the start of its cluster, so the queue also starts nothing above 1.25 runnable threads per core, unless fewer jobs run than a quarter of the cores.

## Measurements

The first records come from a machine with a load of 200 to 400, so their seconds are too high. 113 end-to-end classes took 10,500 s and 12,600 CPU seconds,
with 1.9 GB each on average. That is at least 6.6 minutes of 32 cores, before the modules' classes and the scripts.

The first whole run shared its 32 cores with a load of 110 to 300, so the queue ran about eight jobs at a time: 502 jobs took 1,808 s and 24,700 CPU seconds.
That is at least 12.9 minutes of 32 idle cores, and no job is longer than 300 s, so only less CPU shortens the suite. A run on an idle machine is not measured.
The queue's list of classes equals that of JUnit's own scan of the class paths (469).

## What the load showed

| Test | Cause | Change |
| --- | --- | --- |
| `WorkloadCommandsTest` | It expected an answer within a freshness limit of 50 ms, and all were refused. | Each added template also runs once without a limit, for the oracle. |
| `MysqlServerTest` | It killed the newest connection, which need not be the load's, during a load of 4 s. The cause of its one failure is inferred. | It kills the connection with the snapshot, and repeats a load that it has missed. |
| `QuerySuiteTest` | A lookup client's login counted against its window of 1 s. This is inferred too. | The window starts after the login. |

## Deleting scripts

A script may go once a JUnit class fails without its bug's fix. Of 653 files, 245 belong to one bug whose entry names a module's class. Only 21 of their fixes
could still be reverted by `patch`; 5 of those did not compile, 6 failed no named class of a module, and 10 failed one. Eight of those ten scripts are deleted; two also show a second bug.
The others need a build of each fix's own commit. Six more scripts ran nodes of releases that no longer upgrade node by node. Commit e24fd8cb has all of them.

## What stands in the way

- The suite is bound by CPU. A node's start costs several CPU seconds, and the classes start hundreds of nodes.
- `CursorFaultTest` sleeps for 100 s and more, because outside the simulator a test cannot advance a node's clock.
