# H248: `sql` and `export` ignored the role's time zone

Found by an independent test of the clients, with `clients/commands_override_time_zone.py`. One query counted 15 rows in the role's zone, 19 in `sql` and 24 in `export`.

## Cause

The JDBC driver always sends the JVM's zone, which overrides the role's. `export` then set UTC, which its file writers do not need.

## Fix

Both commands first set the role's zone, or UTC. An explicit `RESET TimeZone` still returns to the driver's value, as on any JDBC connection.

## Test

`ExportTest.commandsUseTheTimeZoneOfTheRole`.

## Cost

One more query for each command. A script that relied on the machine's zone in `sql` must set it.
