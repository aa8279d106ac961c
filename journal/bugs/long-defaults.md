# Long column defaults

A text column with a default of 1 MiB was added to a table of 10,000 rows, and then rows were inserted and deleted. File writes and
checkpoints failed repeatedly with "2048 values of one column total over 2 GiB", because a block repeats the default for each older row.

DDL now refuses a default above 16 KiB, which bounds a block's copies at 32 MiB. The same steps with 16 KiB wrote an 80 MB file and a
checkpoint without a warning. Accepting any length would need blocks that are split when they are written, which was not built.
