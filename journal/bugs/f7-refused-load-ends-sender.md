# F7: a refused `source load` ended the running sender

Found by an independent test of clients. Script: `tools/repro/clients/refused_load_ends_running_sender.py`.

**Cause and fix.** The command opened the source first. It now does so after the table and every row are checked.

**Test.** `LiveSenderTest.loadDoesNotTruncateARenamedTableOrEndTheWriterIfRefused`.

**Cost.** A wrong source name is reported only after the files are checked.
