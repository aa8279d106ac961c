# KAFKA76: the mapping of a renamed table's former name replaced the table

**Found by** seed 9306 of `kafka/random_mysql_ddl_history.py`: after a new snapshot, two renamed tables failed as "no longer published", and a third had outdated columns.
A short script showed worse. After `DROP TABLE parcel`, `parcel_new` renamed to `parcel`, a snapshot and a restart, `parcel` answered without the snapshot's rows.

**Cause.** If a table's new name already has a mirrored table, the former name keeps an unpublished mapping with the table's OID and its old definition.

- A restarted source took its definitions from all mappings, and of two with one OID it kept the one whose name sorts later. `ExchangeDetector` chose likewise.
- Once another table had replaced the renamed one, the unpublished mapping became a definition under any name. The next snapshot followed its rename again, which revoked the table's grants.
- A new table got the OID after the highest of the definitions. If the unpublished mapping had that OID, the new table counted as its rename, and got its grants.

Release 0.5.0 does not follow renames through a snapshot, so it stores no such mapping.

**Fix.** A Kafka source reads only the published mappings (`TableMapping.mapPublishedByOid`), so it resumes with the definitions that it had. A new table gets an OID that no mapping has.
The former name's mirrored table fails as unpublished, also after a restart, until it is dropped or reloaded, or the name has a table again.

**Not chosen.** Preferring the published one of two mappings, which leaves the second and third cause.

**Test.** `kafka/former_name_replaces_renamed_table.py`. Each of its four cases fails without the fix.
