# H381, J16: a blank CSV row is loaded

With `--null`, an empty field is an empty string, so `,` is a valid row of a table of text columns. `source load` loaded one such row, and refused
two as a repeated key (tools/repro/clients/source_load_refuses_blank_rows.py). Fields of spaces did the same without `--null`.

| Option | Result |
| --- | --- |
| Skip every blank row, as 0.3.0 did | Loses the row of empty strings that `COPY ... NULL 'NULL'` writes as `,` (C8) |
| Refuse every valid blank row | Refuses a spreadsheet's unused rows, although a repeated key cannot be data |
| Skip a repeated one, and refuse a single one with its line | Chosen |

A quote or the null text marks a row as data. Commons CSV does not report whether an empty field was quoted, so a second reader finds the row's
text. It advances only when a valid row is blank.
