# H225: the symbols of text columns had no budget

**Found by** an independent test of the core, with `tools/repro/stress/symbol_tables_exhaust_heap.py`.

**Symptom.** Sources loaded 150 tables of 40 text columns each. During the 21st, a node of `1g` stopped with `OutOfMemoryError`.

**Cause.** Each table of each source kept the symbols of its last file, 2 KB per text column, so that the next file could reuse them. Nothing counted or freed them.

**Fix.** `SymbolBudget` keeps those of the most recently written tables, in a 64th of the heap. Any other table takes the symbols of the files that it rewrites, or
chooses new ones, as it does after a restart.

**Rejected.** Counting them as metadata: a cache would make senders wait. Soft references: they are cleared only when the heap is nearly full, and queries fail before that.

**Test.** `SymbolBudgetTest`.

**Cost.** One lock per written file. Beyond about 2,800 compressed columns per GiB of `memory`, flushes choose symbols again, and more rewrites decode their values.
