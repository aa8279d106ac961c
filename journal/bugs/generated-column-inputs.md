# Unchanged large inputs of generated columns

An update omits a TOAST value that it leaves unchanged. The connector read it from the source's current row, so a snapshot could show a
generated value of a later transaction, or NULL.

| Option | Result |
| --- | --- |
| Compare the row's `xmin`, and reload if it differs | Not built. A row that changes twice within the lag would keep its table reloading, and a subtransaction's `xmin` never matches. |
| Read the source, and refuse the snapshots before that read | Exact, but each batch writes the catalog and delays queries. It is the fallback. |
| Take the value from an earlier change of the batch, or from the mirror | Chosen. It keeps no state between batches. It cannot serve a load, a later batch of one transaction, an input that is dropped, widened or money, or more than 16 Mi characters. |

The first test read the newest snapshot while a writer ran. It caught the old code with one-row transactions, and missed it with 5,000-row
ones. The test now reads at the timestamp of each commit, and the old code fails both cases. The cost of the mirror's read is not measured.
