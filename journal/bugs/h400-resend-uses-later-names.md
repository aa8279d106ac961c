# H400: a resend after a recovery uses later names (open)

An independent test of the operator's tools saved a transaction, reused the names of its table and column, and lost the log
(tools/repro/operator/resend_after_recovery_uses_later_names.py). After `admin recover`, the transaction was sent again, and reached the new table and column without a warning.
Release 0.3.0 has it too.

By reading, recovery rolls the log back and keeps the catalog, and `RecoveryPlan` does not compare their table versions as a backup does. No fix is included.
