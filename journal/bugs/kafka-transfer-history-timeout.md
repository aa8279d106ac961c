# `random_transfer_history.py --seed 5308` timed out

**Found by** a run on four cores beside two test forks. After two kills of all nodes, MySQL's source had an old watermark and no error.

**Cause.** The source's thread lacked CPU. In two runs alone on four cores, the seed passed, but MySQL's source gave only 40 and 44 distinct answers in 6,000, and was 28 s behind.
The cores were saturated: the three nodes took about three, largely for compilation after each start and for the six readers, and Kafka, the databases and the writers took the fourth.
By `schedstat`, that thread had run for 3.7 s and waited for a core for 21.2 s of its 28 s; PostgreSQL's had run for 4.9 s and waited for 37.1 s. Thread dumps showed both applying transactions.

The failed run itself kept no such figures. Nothing was changed: the script needs more than four cores, or no other load.
