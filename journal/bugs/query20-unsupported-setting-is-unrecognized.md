# QUERY20: a setting that only PostgreSQL has failed with `42704`

**Found by** an independent test of settings, with `SET lc_monetary`. The manual promises `0A000` for what PostgreSQL supports.

**Cause.** Nothing told such a name from a mistyped one.

**Fix.** `PostgresNames` lists the settings of PostgreSQL 18, as it does its functions.

**Test.** `SettingsTest.settingThatOnlyPostgresHasIsUnsupported`.
