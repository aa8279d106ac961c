# J17: the manual promises right answers while a tenant moves

A tenant's 100 invoices were copied to a second shard. Until they were deleted from the first, their sum was 2,000 instead of 1,000
(tools/repro/definitions/tenant_move_doubles_sums.py). The manual said that answers stay right during a move; it meant that a shard key changes no answer.

Removing rows with equal keys was rejected: shards can legitimately reuse keys, and only the application knows which copy counts. The manual now says
that both copies count, and how to select one.
