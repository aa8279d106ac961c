# SOURCE62: a default with a backslash failed a table with a finished MySQL shard

An independent test of the fix of [SOURCE53](source53-prepared-default.md) found it. No release has it.
After `ADD class_name varchar(20) DEFAULT 'App\\User'`, the finished shard's values were unknown, and `RELOAD TABLE` offered only NULL.

**Cause.** Such a statement now reloads its table, which takes the default from `information_schema`. `SchemaReader` rejected a value with a backslash there.

**Fix.** It accepts one. MySQL 8.0, 8.4 and 9.6 print the stored value without escapes, for `char`, `varchar`, `enum` and `set`.

**Test.** `MysqlShardDifferenceTest.finishedShardHasADefaultWithABackslash`.
