# A8: the Java client saved rounded array elements after a widening

Found by an independent test of clients. Script: `tools/repro/clients/java_client_rounds_array_after_alter.py`.

**Cause.** `RoundingDetector` had no case for arrays.

**Fix.** It tests each element. A batch carries only an array's stored type, so the cluster cannot tell whether that column is the one
that changed, and refuses a rounded array under any older definition with `40001`.

**Test.** `LiveSenderTest.writerIsRefusedIfItRoundedElementsOfAWidenedArray`.

**Cost.** Arrays with a precision are parsed twice. A writer that rounds elements must reopen after any `ALTER TABLE` of that table.
