# A writable column's default stayed rounded after a type change

**Found by** a comparison with PostgreSQL 18, before the release of writable tables. After `real DEFAULT 0.1` became `double precision`,
a new row got 0.10000000149011612.

PostgreSQL gives that value to the existing rows, also to those that precede the column, and 0.1 to new rows: it stores the default as an
expression, and converts it to the current type. A writable column had one value, in the column's type, for both purposes.
The same fault affected `smallint DEFAULT 2.56`, `numeric(5,1)`, `varchar(2) DEFAULT 'ab  '` and the precision of times and intervals.
Without any type change, `timestamptz DEFAULT date '2020-01-01'` ignored the inserting session's time zone, while a timestamp constant inside a function call wrongly followed it.

| Option | Assessment |
| --- | --- |
| Use `unroundedDefaults`, as senders do | It has a rule per type and none for `varchar`, and leaves the time zone cases. |
| **Store every default as SQL** | It removes the distinction between constant and computed defaults, so `ADD COLUMN ... DEFAULT now()` works too. Files store the column, which encodes to almost nothing. |

The SQL as typed would be wrong for strings: PostgreSQL reads `'0.1'` as a `real`, and `'now'` or `'2020-01-01'` at the definition. `DefaultExpressions` resolves those.

**Test.** `WritableTableTest.defaultsFollowEachTypeChange` compares 33 defaults, created and added, through each wider type.
