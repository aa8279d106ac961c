# Idle PostgreSQL servers, lost heartbeats and small tables

| Problem | Chosen | Not chosen, and not built |
| --- | --- | --- |
| An idle server wrote and flushed 100 heartbeats a second, and answered as many catalog queries. | The heartbeat's statement writes only if the WAL position or the snapshot differs from what the stream has applied. Otherwise its clock is the watermark. | A separate probe adds a round trip whenever it fails. A longer interval adds lag. |
| A promoted standby that lacked only heartbeats needed a reload (M1). | A heartbeat's fingerprint has the distance to the last boundary that changed the mirror. A timeline that forks within it continues at the fork. | A second position needs a new log format. A position that stays at the last commit retains WAL without bound. |
| The slot blocked `pg_upgrade` (M3). | The slot is confirmed at the saved position. Only a server with that history can have received that confirmation, so it is a proof too. | Following the upgraded server: its system id and row versions change, so every table would reload anyway. |
| A partitioned table added a round trip per heartbeat (H380). | Its queries share the checksum's round trip. | A second connection would lose their order. |
| `pg_walfile_name` may be missing on hosted servers. | `IDENTIFY_SYSTEM`, and only if several primaries answer | `pg_control_checkpoint` has the old timeline until a checkpoint. |

A shutdown within about 10 ms of a written heartbeat leaves it unconfirmed. At first two a second were written, because a copy of the cluster recognizes a slot in use by its advance,
and M3's script failed so on a busy machine. Now the copy writes WAL itself while it watches the slot, so an idle server gets a heartbeat only after its own records, about every 15 s.
With `synchronized_standby_slots`, all are written: a former primary then cannot send them, and so does not look fresh.

At a round trip of 12 ms on a busy machine, the partitioned table's median lag was 38 and 42 ms, and the control's 41 ms. It had been 50 ms.
