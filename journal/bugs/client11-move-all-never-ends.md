# CLIENT11: `MOVE ALL` on a subscription ran until it was canceled

**Found by** an independent test of clients. `FETCH ALL` returns one state.

**Cause.** `MOVE` read the cursor directly, and only the limited source of a `FETCH` ends at a state's boundary. **Fix.** `MOVE` reads through the same source.

**Test.** `CursorSettingsTest.moveAllSkipsOneStateOfASubscription`.
