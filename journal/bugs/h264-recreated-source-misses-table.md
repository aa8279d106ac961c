# H264: a source that was created again missed a renamed table

**Found by** an independent test of the operator's procedures: `tools/repro/operator/recreated_source_misses_renamed_table.py`. The renamed table
stayed empty, and a new one had the column that the operator had dropped.

**Cause.** Only a live source's binding had the table's name on the source.

**Fix.** The names that [H263](h263-dropped-source-definition.md) records also match a later source's table.

**Test.** `SourceReplacementTest.sourceThatIsCreatedAgainFillsTheRenamedTable`. **Cost.** None.
