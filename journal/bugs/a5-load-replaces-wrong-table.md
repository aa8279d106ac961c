# A5: `source load` replaced another table after a rename

Found by an independent test of clients. Script: `tools/repro/clients/load_replaces_wrong_table_after_rename.py`.

**Cause.** The client took the first node's description, however old, and nothing checked the name when the truncation arrived.
Reading the code showed a second way that needs no fault: a rename while the files are checked.

**Fix.** A node reads the catalog from the store before it describes it, for at most 500 ms. The client compares the catalog
versions of a majority of the nodes, and fetches the description again until it has the newest. The loader resolves the name again
after checking the files, and sends the truncation under the requirement of a current definition. Refusing to describe without the
store was rejected, because senders could then not start in an outage. The versions come from the directory that starts a session,
so no message changed.

**Tests.** `IngestClientTest.descriptionComesFromANodeWithTheNewestCatalog` and
`LiveSenderTest.loadDoesNotTruncateARenamedTableOrEndTheWriterIfRefused`.

**Cost.** A description opens one short connection to each node, and reads the store once.
