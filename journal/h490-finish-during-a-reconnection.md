# H490: FINISH was refused during a reconnection

A run of all reproduction scripts on a loaded machine failed once in tools/repro/postgres/documented_mirror_differences.py, case
`finish_discards_commits`: `FINISH` of a healthy source returned `55000`, "it is loading: connecting". Nothing was lost. The refusal came with
[the fix of B9](b9-b14-finish.md).

## Cause

`SourceFinisher` took one sample of the source's status, and refused on any problem in it. A connector reports "connecting" at the start of each
session, for example after a change of leader. The nodes' logs were not kept, so the reason for that session's start is unknown.

## Fix

Both samples of the status now refuse only if the problem lasts 5 s. That also covers an election and a replica that is about to serve. The
checks for a loading table and for a changed definition are as before.

## Test and cost

`SourceConnectorTest.finishWaitsForAReconnection`. The refusal of a source that has a lasting error comes 5 s later.
