# H265: a staged source changed types, views and grants

**Found by** an independent test of the operator's procedures: `tools/repro/operator/staged_source_changes_definitions.py`.

**Cause.** An active source took over the hidden table of a staged one as it was: with its wider types, and instead of renaming its own table.

**Fix.** Those types now count as outdated, as in [H263](h263-dropped-source-definition.md). A hidden table gives way to a rename, and the staged source loads the renamed one.

**Open.** A swap of tables or columns on a staged source still revokes or suspends grants. Without that, a role could read ungranted values through
`snapshot_sources`. A fix needs grants by source, and their revocation at `ACTIVATE`.

**Tests.** `SourceReplacementTest.tableLosesTheTypeOfAStagedSource` and `viewFollowsARenameToTheNameOfAStagedTable`. **Cost.** The staged source reloads that table.
