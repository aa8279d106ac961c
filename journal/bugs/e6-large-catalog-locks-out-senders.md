# E6: a large catalog locked out every sender

**Found by** an independent test of the limits, with `tools/repro/stress/large_catalog_stops_ingest.py`.

**Symptom.** With 2,100 tables of 130 columns, no sender could start: "not an ingest message (type=1, length=39181272)". With twice as many,
`CREATE SOURCE` stopped its leader at every start.

**Cause.** All definitions traveled as one message to a client, and as one log entry to a source's members.

**Fix.** A client says that it accepts pages, and gets 256 KiB at a time, each after the previous one has been written. Opening a source needs
no definitions, so it gets none. An earlier client still gets one message, which one connection at a time may hold, or error `54000` above its
32 MiB. The log's entries are split too, since the fix of E4.

**Rejected.** A higher limit in the client: 48 senders that start together would each make the node encode the whole catalog at once.

**Test.** `DescriptionPagesTest`.

**Cost.** Two optional JSON fields in the ingest protocol, which earlier clients and nodes ignore.
