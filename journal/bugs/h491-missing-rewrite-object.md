# H491: a referenced rewrite object is missing (open)

The simulator's seed 5021375, without log pressure, fails `REFERENCED_OBJECTS_ARE_READABLE` on d7355af5: `sources/4/138-23.rewrite` is missing from
the object store. Seed 5186447 fails alike, and 84,750 other seeds passed. To repeat it, run the class `Simulation` with the arguments
`5021375 5021376`.

The cause is unknown, and so is whether 0.3.0 has it or f42191d1 introduced it. It has no script, and has not been seen on real processes. No fix is included.
