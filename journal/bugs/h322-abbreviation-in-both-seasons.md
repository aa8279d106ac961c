# H322: `BST` was a fixed offset in a London session

**Found by** an independent test of the fix of [H240](h240-zone-abbreviations.md): `tools/repro/sql/truncation_ignores_abbreviation_region.py`.

**How it showed.** `date_trunc('day', t, 'BST')` began a winter day an hour before PostgreSQL, which uses the region.

**Cause.** For PostgreSQL, an abbreviation that was both standard and daylight time has two meanings, even at one offset.

**Fix.** The generated table lists those changes too.

**Test.** `SessionInputTest.abbreviationHasTheMeaningOfTheSessionZone`. **Cost.** None.
