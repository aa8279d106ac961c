# H247: a widened column gave new rows its rounded default

Found by an independent test of the clients, with `clients/widened_default_stays_rounded.py`. After `real DEFAULT 0.1` became `double precision`, an insert
that omitted the column stored 0.10000000149011612, where PostgreSQL stores 0.1.

## Cause

One text, already rounded to the first type, served both the stored rows that lack the column and new inserts. PostgreSQL casts the declared expression again.

## Fix

At feature level 2, the catalog also keeps the default as the widest type has it. The definitions that senders get round that to the current type.
Logs, checkpoints and the protocol are unchanged, so clients of 0.3.0 get the fix too. A default that 0.3.0 stored has lost its digits.

## Test

`SenderDefinitionTest.widenedColumnRoundsItsDeclaredDefaultAgain`.

## Cost

One more text in the catalog for each such default. `pg_attrdef` still shows the value of the stored rows.
