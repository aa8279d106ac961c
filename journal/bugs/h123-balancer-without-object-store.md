# H123: no replica moved while the balancer's node lacked the object store

Found by an independent test of the core. Script: `tools/repro/operator/balancer_without_object_store.py`.

Node 1 got 503 from S3, and `admin drain 1` never ended.

**Cause.** The other nodes stand by while they hear the lowest node ask for reports, and it kept asking although it could store no plan.

**Fix.** After a failed update, a node ranks after all others, and stands by for any of them until it next takes over. No message changes.
Resuming as soon as a read succeeds was rejected: a node that can read but not write would keep resetting its successor's count of silent rounds.

**Test.** `BalancerTakeoverTest`.

**Cost.** A new balancer counts a node's two minutes of silence from the start, so an object store outage can delay a replacement by that much.
