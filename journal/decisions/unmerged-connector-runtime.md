# The connector runtime is written, but not applied

The commits `83f512e4..ba10c077` move loads, spooling, positions and schema reconciliation into a `connector-runtime` module, and fix M4, M6, M8 and M9.
They passed 15 of the 33 PostgreSQL test classes; the others and an independent test have not run on them. They are in the history, and their changes
are not in the tree. `git cherry-pick 83f512e4..ba10c077` applies them, with their own journal entry, which replaces this one.
