# H4: updates beside a large input of a generated column stalled the source

An independent test of the PostgreSQL connector updated a counter in a row whose generated column calls a user's function on a 16 KB value. Queries timed out, and other
tables fell seconds behind (tools/repro/postgres/generated_large_input_stalls_source.py).

**Cause.** The stream omits the unchanged input, so a superseded row, or one that a subtransaction wrote, could never be confirmed. Each batch then wrote the catalog to refuse its snapshots.

**Fix.** Such a batch is evaluated again with the inputs that the mirror has. Marking the output as unchanged is cheaper, but misses `SET body = body` after a function was replaced.

**Test.** `DdlPositionTest.updateThatOmitsTheInputOfAGeneratedColumnRefusesNoSnapshot`.

**Cost.** A query of the mirror and one of the source for each such batch.
