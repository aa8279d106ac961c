#!/usr/bin/env python3
"""A migration replaces an enum in order to drop a value. A view of another value must keep its rows."""

from case_runner import Context, compare_or_accept_refusal, run_cases


def run_migration(context: Context, constant: str, *statements: str, accepts_refusal: bool = False) -> None:
    context.mirror_database("CREATE TYPE plan AS ENUM ('trial', 'pro', 'premium'); CREATE TABLE t (id int PRIMARY KEY, plan plan)",
                            "CREATE TABLE history (LIKE t INCLUDING ALL); INSERT INTO t VALUES (1, 'pro'), (2, 'premium')")
    context.cluster.execute(f"CREATE VIEW premium AS SELECT id FROM t WHERE plan = {constant}")
    try:
        for statement in statements:
            context.execute_sql(statement)
            context.compare_rows()
        if accepts_refusal:
            compare_or_accept_refusal(context, "TABLE premium", source_sql="SELECT 2", timeout=3)
        else:
            context.compare_rows("TABLE premium", "SELECT 2", timeout=3)
    finally:
        context.cluster.execute("DROP VIEW premium")


def format_conversion(type_name: str, *tables: str) -> str:
    return "; ".join(f"ALTER TABLE {table} ALTER plan TYPE {type_name} USING plan::text::{type_name}" for table in tables)


def check_temporary_type_name(context: Context, is_control: bool) -> None:
    """An earlier migration has reused the view's label. The control replaces the type in one transaction, and keeps the old one."""
    steps = ["CREATE TYPE plan_new AS ENUM ('premium', 'enterprise')", format_conversion("plan_new", "t", "history"),
             ("ALTER TYPE plan RENAME TO plan_old" if is_control else "DROP TYPE plan") + "; ALTER TYPE plan_new RENAME TO plan"]
    run_migration(context, "'premium'", "ALTER TYPE plan RENAME VALUE 'premium' TO 'enterprise'",
                  "ALTER TYPE plan RENAME VALUE 'pro' TO 'premium'", *(["; ".join(steps)] if is_control else steps),
                  accepts_refusal=not is_control)


def check_other_table_keeps_type(context: Context, is_control: bool) -> None:
    """A table that the view does not read keeps the old type. The control converts it too."""
    run_migration(context, "'premium'::plan", "ALTER TYPE plan RENAME TO plan_old; CREATE TYPE plan AS ENUM ('pro', 'premium')",
                  format_conversion("plan", "t", *["history"] * is_control))


def convert_after_label_reuse(context: Context, is_control: bool, *statements: str) -> None:
    """Another table has the enum tier before `statements` run. The control renames no label."""
    renames = ["ALTER TYPE plan RENAME VALUE 'premium' TO 'enterprise'", "ALTER TYPE plan RENAME VALUE 'pro' TO 'premium'"]
    run_migration(context, "'premium'", "CREATE TYPE tier AS ENUM ('pro', 'premium', 'enterprise'); ALTER TABLE history ADD tier tier",
                  *([] if is_control else renames), *statements)


def check_type_of_another_table(context: Context, is_control: bool) -> None:
    convert_after_label_reuse(context, is_control, format_conversion("tier", "t"))


def check_backfill(context: Context, is_control: bool) -> None:
    convert_after_label_reuse(context, is_control, "ALTER TABLE t ADD tier tier", "UPDATE t SET tier = plan::text::tier",
                              "ALTER TABLE t DROP plan", "ALTER TABLE t RENAME tier TO plan")


def check_through_text(context: Context, is_control: bool) -> None:
    convert_after_label_reuse(context, is_control, format_conversion("text", "t"), format_conversion("tier", "t"))


def check_former_definition_of_another_type(context: Context, is_control: bool) -> None:
    """The view's enum gets the name and the labels that another had. The control gives it another name."""
    name = "level" if is_control else "tier"
    run_migration(context, "'premium'", "CREATE TYPE tier AS ENUM ('trial', 'premium', 'gold'); ALTER TABLE history ADD tier tier",
                  "ALTER TYPE tier RENAME VALUE 'premium' TO 'silver'; ALTER TYPE tier RENAME TO grade", f"ALTER TYPE plan RENAME TO {name}",
                  f"ALTER TYPE {name} RENAME VALUE 'premium' TO 'gold'; ALTER TYPE {name} RENAME VALUE 'pro' TO 'premium'")


run_cases("replaced_enum_changes_view", check_temporary_type_name, check_other_table_keeps_type, check_type_of_another_table,
          check_backfill, check_through_text, check_former_definition_of_another_type)
