# `admin discard-unreadable-rows` blocked a finished source's table for good

Found by an independent test of the operator's tools. Script: `tools/repro/operator/discard_on_finished_source_blocks_table.py`.

**Cause and fix.** A discarded table needs a reload, which a finished source refuses. The command now refuses such a source, and names
the remedies: putting the object back, or `DROP SOURCE`.

**Test.** `CorruptObjectTest.rowsOfAFinishedSourceAreNotDiscarded`. **Cost.** None.
