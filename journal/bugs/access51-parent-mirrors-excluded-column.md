# ACCESS51: an existing parent mirrored a column that its new member had excluded

- **Found by** the fix of [ACCESS37](access37-unpublished-rows-return.md), which left this case.
- **Symptom.** A column was dropped from a mirrored table. PostgreSQL attached that table to a parent that was mirrored already, and the parent's readers got the column's values.
- **Cause.** Only a new mirrored table took the exclusions of the tables that had its rows.
- **Fix.** `MemberExclusions` fails the parent, without loading it, until the column is dropped there or `RELOAD TABLE` accepts it. That covers a member of another parent, and one that returns to the publication.
- **Rejected.** Dropping the parent's column: DDL on the source would then break views and remove every shard's values. Failing only the column: its values would still be stored.
- **Left.** The binding's problem is the only record, so it is lost if the parent leaves the publication or cannot be reconciled meanwhile.
- **Cost.** The whole parent is unreadable until the operator decides.
- **Tests.** `ShardDifferenceTest.parentFailsUntilItsNewMembersExclusionIsTakenOrEnded`, `postgres/excluded_column_is_mirrored_again.py --case existing_parent`.
