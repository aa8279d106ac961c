# WRITE35: a staged source that had sent nothing made a converted column opaque

- **Found by** an independent test of enums.
- **Symptom.** After PostgreSQL converted a text column to an enum, the mirror could not sort or compare it until the staged pushed source was dropped.
- **Cause.** The conversion checks the values of each pushed source. One without a watermark cannot be read, which counted as an invalid value.
- **Fix.** The check skips a staged source whose replicas report neither a watermark nor a saved transaction.
- **Rejected.** Applying that to the check for irreplaceable rows too. A wrong report there would let a replacement of the table lose rows.
- **Test.** `ShardDifferenceTest.silentStagedSourceDoesNotMakeAConvertedColumnOpaque`.
