# Starting a node during an outage of S3

## Problem

A node that started during an outage exited with status 1. After two crashes, all answers were stale until 10 s after the store had returned.

## Options

| Option | Result |
| --- | --- |
| Wait for the store instead of exiting | The source still has no quorum for the length of the outage. |
| Start, and let each component meet the returning store by itself | A start is where a copy that was put back is detected. The catalog's repair, uploads and deletions would race with that check. |
| **Start with all requests suspended, check the returning store through a second client, and register then** | The node is like one that was paused. Anything unusual about the store ends the process, so that the next start handles it as before. |

The first two were rejected by argument. A node qualifies only if its own catalog already has its disk, address, release and store, and a refusal such as 403 still ends the start.

## Wrong guesses

- A restore was expected to find its objects in the cache. Manifests and listings are read without it, so they now fall back to the copy that their upload left.
- A follower's cache has no manifests, listings or deletion objects. Only the node that wrote a checkpoint can restore it without the store.

## What remains

- If all of a source's nodes restart during the outage, the election waits for the store unless the logs are intact, because only the checkpoint shows that all disks are old.
- DDL on a database source during an outage still stops that whole source, because its new definition and state are objects. `max_late_sources` keeps the dashboards running.
- A restore still opens every file.
