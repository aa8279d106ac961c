# H157: each restore gave a starved replica another 20 s at the low priority

**Found by** running `CatchUpPriorityTest` with 30 other seeds. It has no script of its own.

**How it showed.** A replica with little CPU was still unready after 30 s, in exactly the runs in which it had restored twice.

**Cause.** The timeout of [D13](d13-catch-up-on-saturated-cores.md) belonged to the replay session. A slow replica's log is truncated under it, which starts
a new session. If that happens within every 20 s, replay never gets the normal priority.

**Fix.** The timeout belongs to the replica, and runs from its first restore until it is up to date.

**Test.** `CatchUpPriorityTest`, with `restoresAgain`. **Cost.** As for D13.
