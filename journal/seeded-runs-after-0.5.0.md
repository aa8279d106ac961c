# Runs of the scripts and seeded histories after 0.5.0

These shared a machine with other clusters, at a load average of 70 to 190 on 32 cores. [Other runs](suspected-in-0.5.0.md#runs) tested suspected failures.

| Run | Commit | Result |
| --- | --- | --- |
| The 142 scripts of the groups QUERY, SAVE, WRITE, SOURCE, ACCESS, HANG, CLIENT and CONSOLE | 389b6afc | 139 passed. The three bugs that were open then failed as listed. |
| The 22 scripts in `mysql/`, on MySQL 8.0 and 9.6 | d6ced942 | Passed |
| `mysql/random_mixed_migrations.py`, seeds 5401 to 5404, and 8101 to 8106 | Before 389b6afc, and d6ced942 | Passed. The last six checked 623 answers, and had 594 refusals while the shards differed. |
| `operator/random_put_backs.py`, seeds 8101 to 8106, each on a directory and on S3 | a2fc4625 | All twelve passed. With 7101 to 7104, that makes ten seeds. |
| `definitions/writable_table_history.py --s3` | a2fc4625 | Passed, with 303 commits. An earlier run had a node that was unready for 90 s, and kept no logs. |
| `storage/erasure_history.py` on a directory, seeds 8101 and 8104 | a2fc4625 and d6ced942 | No value remained in 151 and 50 rounds. The first run ended when another test sent `SIGTERM` to a node, by a reused process id. |
| The same on S3, seeds 8102 and 8103 | a2fc4625 | No value remained in 131 and 80 rounds. The first run was stopped to free the machine. |
| `LoweredThresholdTest`, seeds 8101 to 8120 | 3b8ca4f3 | No wrong answer. **Seed 8113 failed** its check of the code paths: in 12 rounds, no background refresh met a truncated source before a query did. That order depends on timing; the same seed reached it in a second run. |
| `kafka/random_transfer_history.py` and `random_postgres_ddl_history.py`, seeds 8101 to 8110 | c802b693 for the first, then ddb57d51 | All 20 passed. Only the second script has random DDL, so MySQL had none. |
| `postgres/random_deferred_ddl.py --seed 8101`, and `random_ddl_transactions.py` | d6ced942 and b04b1876 | Passed |
| `operator/upgrade_with_all_source_kinds.py` | 389b6afc | Passed, with the restores of both releases' backups. With `--s3`, it was stopped after three of four nodes. |
| `log/combined_fault_history.py`: TLS, power losses, clock steps, and faults of disks and S3 | 389b6afc | No wrong answer in about 25 minutes. Two runs passed, one ended on a race of its checker, and two were stopped at [HANG32](bugs/hang32-stalled-store-keeps-query-slots.md). |

## Before release 0.6.0

| Run | Commit | Result |
| --- | --- | --- |
| 154 scripts: groups A to D, most of E, and 19 of H; four at a time on six busy cores | d31789e9 | 143 passed, and five failed as listed. **Six failed.** B19's clean-up listed a table that a remaining shard then renamed back, which a separate run confirmed. Both of D2, E1's upgrade, and one each of E2 and E3 missed a deadline. |
| Those five bugs' ten scripts, one at a time on five cores | f3ab0331 | All passed, and those that had missed a deadline took a quarter to a half of the time. That suggests CPU starvation, but no thread dump confirmed it. |
| The 52 scripts of group KAFKA | cf500ece | 43 passed, and eight failed as listed. **KAFKA46 failed:** its view lost a column with a name of 64 bytes, which it kept in other runs. The cause is unknown, so it is listed as open. |
| The first 57 scripts of group H | b3944c54 | 55 passed, and two failed as listed. |
| `kafka/random_mysql_ddl_history.py`, seeds 9101 to 9110 | 4f14a4d7 and drafts of the script | No wrong rows. 9105 and 9107 failed on KAFKA51, which is fixed, and were not repeated. 9110 met KAFKA54. Seeds 9201 and 9202 passed after the fixes. |
| `operator/upgrade_with_all_source_kinds.py` | b0e33b64 | Passed, with both restores. With `--secure --s3` every row was equal, but one query timed out, and no ports were free for the restores. |
| The demo from a fresh clone, and the tutorial from the archive | 938153ac | Passed |
| All JUnit tests | 1fe96ee1 | One failed, with a wrong answer: [SOURCE50](bugs/source50-new-session-fills-dropped-column.md). |
| `bin/test`, with the earlier releases | 0c09a671 | All JUnit tests and 48 scripts passed. **Two failed.** R5's own last `DROP TABLE` overlapped its final comparison, which now waits for it. KAFKA47's script met KAFKA46's failure, as did KAFKA46's own. |
| `bin/test` | c43ea589 | 47 scripts passed, and three were skipped. **One JUnit test failed:** [`KafkaRestartTest`](bugs/kafka-restart-test-assumes-wal-layout.md). |
| 45 scripts: groups F and G, and nine of H; two at a time on four busy cores | 1e54482d | 44 passed. **G11 failed** before its fault: a spilling query exceeded 20 s, and later took 6 s. The cause is unknown. |
| `kafka/random_mysql_ddl_history.py`, seeds 9105, 9107, 9301 to 9308 and 80417 | c43ea589 to ed80839d | 9306 found [KAFKA76](bugs/kafka76-former-name-replaces-table.md), and passes with its fix. The other ten passed. |
| `operator/upgrade_with_all_source_kinds.py --secure --s3` | c43ea589 | Passed, with both restores, and without a timeout. Without those options, it also passed on ddf3e72b and ba62072e. |
| `storage/replayed_query_history.py`, seeds 2 to 4 | c43ea589 | 4,704 answers equal PostgreSQL's, through 54 faults. Seed 4 first failed because a node that starts during an outage of S3 exits; the script now restarts such a node. |
| The scripts of 18 open bugs, with random pauses, two or three at a time on four cores | c43ea589 | QUERY32, H243, H380 and HANG15 each missed a deadline of their set-up once. CPU starvation is likely, but was measured only for HANG15. |
| `.ci/run` | 61527003 | All 4,051 JUnit tests passed. 54 scripts passed or failed as listed, and H133 was skipped. It took 29 minutes. |

## The promise check on 61527003

Each run had 32 cores to itself, with kills, pauses, cut-offs, empty and old disks, and a slow disk. None had a wrong, lost, repeated or stale answer, and the checker detected every mutation.
The last three also had TLS, S3, scan workers, indexes, writable tables and named snapshots.

| Seed | Sources beside pushed ones | Faults | Changes/s | Answers | Healthy lag p99, ms | Lag p99 with a slow disk, ms | Failed checks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60101 | None | 8 | 1,807,861 | 29,445 | 22 | 23 | None |
| 60203 | PostgreSQL, also through Kafka | 14 | 2,985 | 30,058 | 84; 18 without Kafka | 1,170 | `check_healthy_lag`, `check_slow_disk` |
| 60204 | PostgreSQL and MySQL | 13 | 2,966 | 27,185 | 18 | 120 | `check_slow_disk` |
| 60205 | Both, also through Kafka | 12 | 2,963 | 28,780 | 85; 17 without Kafka | 1,262 | `check_healthy_lag`, `check_slow_disk` |

In 60203 and 60204, a source's leader left the slow node and its connector reconnected; 60205 was not examined. Both runs with Kafka had four `partial` named snapshots after `alter_table`,
probably because a Kafka source leaves out an added column until a record has it. That was not verified.
Seed 60202 failed in its set-up, because the recorder's MySQL lacked the performance schema that the heartbeat reads. 60205 ran with that correction.

## Scripts on 405108bb

G11, the groups L, M and N, and most of H ran nine at a time on 32 cores: 127 passed or failed as listed, and L1 was skipped. H33, H380 and H193's dropped table failed on their open cases. **Three others failed:**

- [H126](bugs/h126-two-balancers.md) is a regression.
- M10's load never began. Its script writes MySQL's records itself, without the heartbeat table that KAFKA63's fix requires, which is the likely cause. It passes on c43ea589, and has not been corrected.
- H193's `write_before_drop` had the value of the first of its two updates. It then passed four of four runs, and three of four on c43ea589. The second update may have been unsaved, which `FINISH FORCE` may lose; that was not confirmed.
