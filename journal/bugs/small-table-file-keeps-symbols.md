# `VACUUM FULL` left fragments of deleted text in a writable table

**Found by** one run of `storage/erasure_history.py --s3`, with a marker of five bytes in a cached file. A loop of its statements showed it in about 1 of 70 rounds.

**Wrong guesses.** A file that the erasure had not deleted, a stale catalog on the deleting node, a row that the `DELETE` had missed, and stale bytes in a block's padding.
The table had no such row, and only the marker matched, never a key. The bytes around it were a symbol table.

**Cause.** A file of under 2,048 rows trains no compressor, and `DataFileWriter` then passes an input's codes through with its symbols. These are the input's frequent
strings of up to 7 bytes, also those of deleted rows. It was rare in the script because the sizes of an insert's files vary.

**Fix.** A rewrite that omits rows always chooses new symbols. A merge may keep them, since it has all of its inputs' rows.

**Test.** `TableFileWriterTest`.
