# C9: commands corrupted text without a UTF-8 locale

Found by an independent test of clients. Script: `tools/repro/clients/commands_corrupt_text_in_posix_locale.py`.

**Cause.** The JVM decodes arguments and encodes output by the locale, and replaces what it cannot convert.

**Fix.** The launcher replaces an ASCII locale with `C.UTF-8`, and output is always UTF-8. An argument with undecodable bytes is
refused, as is such standard input of `sql`. `sql` fails if it cannot write its output. CRLF on standard input still becomes LF, so
that a script gives one result however it was saved.

**Test.** `ExportTest.commandsUseUtf8InThePosixLocale`. **Cost.** None.
