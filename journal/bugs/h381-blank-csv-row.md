# H381: a blank CSV row is loaded (open)

An independent test of the clients ran `source load --null` into a table of text columns (tools/repro/clients/source_load_refuses_blank_rows.py).
One blank row became a row, and two failed the load as a repeated key. Release 0.3.0 skipped them. With `--null`, an empty field is an empty string,
so such a row can also be data. No fix is included.
