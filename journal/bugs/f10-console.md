# F10: the console showed false figures, and a click could end the wrong session

Found by an independent test of the console, in Chromium. It has no script; each row has a test in `ConsoleTest`.

| What showed | Fix |
| --- | --- |
| Millions of changes per second after a restart | The step from a count of 0 is not a rate. |
| Half of the rows, marked "ready" | A source without rows in `system.tables` is named. |
| A row moved under the pointer | While the pointer is on the table, an ended row stays, with a disabled button. |
| A selected banner froze | The banner and the sources are always updated. |
| Every result had the script's end time | Each has its own `finished_at_micros`. |
| Live rows included staged sources and copies of a reference table | They count what a query reads. |

**Cost.** A new source's first rate is shown as 0.
