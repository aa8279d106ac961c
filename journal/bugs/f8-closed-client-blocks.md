# F8: calls on a closed Java client blocked for ever

Found by an independent test of clients. Script: `tools/repro/clients/java_client_blocks_after_close.py`.

**Cause.** They waited for the stopped network thread, which also runs the timeouts.

**Fix.** Closing ends pending requests, and later requests and writers fail with `08006`. The wait can be interrupted.

**Test.** `LiveSenderTest.callsFailAfterTheClientIsClosed`. **Cost.** None.
