# A prepared statement failed after a source added an enum label

Found by an independent test of clients. Script: `tools/repro/clients/prepared_enum_parameter_after_new_label.py`.

**Cause and fix.** The statement kept the labels of its preparation. One that has an enum is now described again at each use, and takes
the new description if the type OIDs are unchanged.

**Test.** `SourceTypesTest.preparedStatementFollowsNewEnumLabels`. **Cost.** One more lookup in the plan cache.
