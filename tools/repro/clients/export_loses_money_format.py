#!/usr/bin/env python3
"""`export` formats a source's money values in the C locale, so 1,234 yen become $12.34 and 1,234 dinars $12,340.00.

The control has lc_monetary = 'C'.
"""

import csv
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "postgres"))

from case_runner import Context, run_cases
from cluster import LAUNCHER, require

LOCALE_DIRECTORY = "/var/tmp/livemirror-test-tools/locales"


def compare_export(context: Context, locale: str) -> None:
    context.use_private_server(f"lc_monetary = '{locale}'", LOCPATH=LOCALE_DIRECTORY)
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, price money, prices money[])",
                            "INSERT INTO t VALUES (1, 1234, ARRAY[1234::money])")
    context.compare_rows()
    path = context.cluster.temporary_directory / "t.csv"
    subprocess.run([LAUNCHER, "export", "--port", str(context.cluster.nodes[0]["sql_port"]), "--table", "t", str(path)],
                   check=True, stdout=subprocess.DEVNULL)
    with path.open(encoding="utf-8", newline="") as file:
        exported_rows = [tuple(row) for row in csv.reader(file)][1:]
    expected_rows = context.execute_sql("SELECT * FROM t")
    require(exported_rows == expected_rows, f"lc_monetary={locale} expected={expected_rows} exported={exported_rows}")


def check_no_fraction_digits(context: Context, is_control: bool) -> None:
    compare_export(context, "C" if is_control else "ja_JP.UTF-8")


def check_three_fraction_digits(context: Context, is_control: bool) -> None:
    compare_export(context, "C" if is_control else "ar_KW.UTF-8")


def check_currency_symbol(context: Context, is_control: bool) -> None:
    compare_export(context, "C" if is_control else "de_DE.UTF-8")


run_cases("export_loses_money_format", check_no_fraction_digits, check_three_fraction_digits, check_currency_symbol)
