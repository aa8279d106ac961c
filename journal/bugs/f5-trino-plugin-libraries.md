# F5: the packaged Trino plugin could not read some `numeric` values

Found by an independent test of clients. Script: `tools/repro/clients/trino_plugin_lacks_agrona.py`.

**Cause and fix.** The initializer of `ByteArrays` needed Agrona, which the plugin lacks. Only the two methods that use it load it now.
Shipping the jar would also have needed a JVM option on the Trino server.

**Test.** `TableScanTest.readsNumericsOfDifferentScalesWithOnlyThePluginsLibraries`. **Cost.** None.
