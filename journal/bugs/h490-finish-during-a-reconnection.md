# H490: FINISH was refused during a reconnection

A run of all reproduction scripts on a loaded machine failed once in tools/repro/postgres/documented_mirror_differences.py, case
`finish_discards_commits`: `FINISH` of a healthy source returned `55000`, "it is loading: connecting". Nothing was lost. The refusal came with
[the fix of B9](b9-b14-finish.md).

## Cause

A connector reports "connecting" at the start of each session, for example after a change of leader. `SourceReadiness` took that for a load once it
had lasted 2 s. The nodes' logs were not kept, so the reason for that session's start is unknown.

## Fix

`FINISH` and `ACTIVATE` wait for the outcome of the connection attempt, for at most 30 s.

The first attempt assumed that `SourceFinisher` took one sample of the status, and repeated it for 5 s. Its test passed without it, which showed the
existing 2 s. That change was only a higher limit, and is undone.

## Test and cost

`SourceConnectorTest.finishWaitsForAReconnection`. If a connection attempt hangs, the refusal comes after 30 s instead of 2 s.
