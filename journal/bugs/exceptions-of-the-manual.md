# The exceptions that the manual of 0.3.0 made

An independent review listed 91 exceptions to the promises, X1 to X91. One that allows a loss, a wrong answer, a crash or a hang in plain use or under
one ordinary fault is a bug. This classification is model-labelled, from a reading of the manual; the named entries have the tests.

| Exceptions | Outcome |
| --- | --- |
| X10, X14, X22 to X25, X27, X28, X32, X36, X51, X63, X72, X79, X82, X87 | Bugs. See B14, A9 and A10, B3 to B9, B12, A19, C7 and C18, C4, D13, E1, B18 and F3. |
| X5, X12, X13, X39, X48, X65, X66, X70, X77 | Bugs, of which the README lists any remainder. See A12, A15, A20, C17 to C20, D13, E9 and B20. |
| X52 to X60, X64, X76 | Lag and capacity. The README lists the misses, and D12 covers the hangs. |
| X1 to X4, X6 to X9, X17, X21, X33, X61, X62 | They need two faults, fewer than three nodes, a store that loses data, or a sender that breaks its duties. |
| X11, X15, X46, X67 to X69, X71, X73 to X75, X78, X80, X81 | Work waits or fails with an error, and saved data stays. |
| X16, X18, X26, X29 to X31, X34, X35, X37, X38, X40 to X43, X45, X49, X50 | Defined behavior of the interface. |
| X19, X20 | Settings of the PostgreSQL server, which apply to every logical replica. |
| X44, X47 | Diagnostics. `system.nodes` shows the node that other system tables omit, and a comparison can only report too much. |
| X83 to X86, X88 to X91 | Limits of security that lose no data and change no answer. |
