# KAFKA81: a MySQL source's watermark stood still while it read a backlog

**Found by** an independent test of KAFKA63's fix. On saturated cores, after faults, the watermark stood still for 6 to 35 s at a time. No answer was wrong.
`kafka/random_transfer_history.py --seed 80419 --seconds 45 --fault kill_node --fault restart_connector --fault pause_worker` had 27, 31 and 123 distinct answers of MySQL.

**Cause,** from reading the code. `TransactionMerger` sent the watermark only at a fetch between two transactions. While a table's partition is behind the transaction topic, each fetch lies inside one.

**Fix.** It also sends the watermark between two transactions if the last one was sent over 100 ms ago.

**Test.** One run of that command then had 1,397 distinct answers. The machine's load differed between the runs, and no test fails without the fix.
