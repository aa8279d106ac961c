# D10: a sender that reached a majority, but not the leader, stopped saving

Found by an independent test of the log with random faults (`tools/repro/log/sender_cut_from_leader.py`). The source showed `active`
with no error for as long as that one link was down.

## Cause

Only the leader opens an epoch. It sealed the one of the silent sender, won that election, and never heard the request for the next.

## Fix

Each member tracks the sender's messages (`WriterContact`), and sets the flag `HEARS_WRITER` after a second of them. A member without
the flag ranks below every member with it, so the leadership moves, and does not return to the preferred node until that hears the sender
again. The flag ends after 0.5 s of silence and the leader waits 1.5 s, so a sender that stops moves nothing. Superseded senders do not count.

## Test

`StalledSourceTest.senderThatCannotReachTheLeaderKeepsSaving`, which also checks that the leadership then stays.

## Cost

Saving can pause for about 2 s. Each message of a sender reads the clock once more. Nodes of 0.3.0 never set the flag, so a second one
states its absence. Without that, a new node that does not serve would have kept the leadership from the old ones that do.
