# B7: an enum label kept its former text

A review of the connector's design predicted it, and tools/repro/postgres/enum_label_renamed_during_downtime.py showed it: a value
that was added, used and renamed while the mirror was stopped kept its first label.

**Cause.** The next reading saw only a new value, which is harmless, and the stream had the text at the time of the change.

**Fix.** `EnumLabelChecker` checks each streamed label. An unknown one forces a reading. If it is still unknown, or its catalog row is
younger than the change, the table reloads. That needs no earlier reading, so it holds across sessions. The text of a composite or
a range is not parsed, so a new value of an enum inside one reloads its table. Reloading at every new label was rejected, because
`ADD VALUE` and its first use often follow each other within one heartbeat.

**Test.** `DdlPositionTest.enumLabelThatIsUsedAndRenamedBetweenReadingsHasItsNewText`.

**Cost.** A change of a table with an enum column is split into values twice, and each label is looked up.
