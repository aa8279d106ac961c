# ACCESS43: `excluded_sources` turns off two masks of a sum (open)

- **Found by** an independent test of the fix of ACCESS40.
- **Symptom.** A view shows a sum only below a limit, as `CASE WHEN sum(x) - 100 < 0 THEN sum(x) END` or `-greatest(-sum(x), -100)`. Without some sources, the role sees the remaining sum where the whole one was hidden.
- **Cause, as read.** The list of allowed operations admits a sum's sign test and `greatest`, and does not notice that the sum was shifted or negated first.
- **Fix.** None has been tried yet.
- **Test.** `definitions/excluded_source_disables_shifted_mask.py`
