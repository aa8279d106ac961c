# A15: an upgraded copy and a block-level clone took the original's replication slot

**Found by** an independent test of the operator's tools: `tools/repro/operator/upgraded_copy_takes_the_original_slot.py` and
`tools/repro/operator/block_clone_takes_the_original_slot.py`.

**How it showed.** The copy followed the original's slot, and the original then needed a reload.

**Cause.** A copy was recognized only by an inode number. Releases before 0.3.0 recorded none, and a clone keeps it.

**Fix.** A store of an earlier release counts as a copy if the node's address has changed, or if its newest catalog file was
created after its last modification. Each node also records the device and the path of a directory store. A move changes only
the path and a reboot at most the device, so a change of both counts as a clone.

A node that has its registered disk, but another address and device, is a clone too (`tools/repro/operator/same_path_clone_takes_the_original_slot.py`,
`NodeRegistrationTest.diskOnAnotherDeviceAndAddressIsAClone`). A disk that moves to another machine looks the same, which costs a reload.

The node also records the id of the store's volume, if Linux has one that belongs to the volume and not to its attachment: the UUID of an LVM
volume, the id of an EBS volume, or a loop device's image. Another id is a clone, whatever the path, the address and the device
(the same script with `--same-address`, `PutBackStoreTest.storeOnAnotherVolumeIsAClone`). Only loop devices were tested on a kernel;
`BlockDevicesTest` has the other two as files.

**Left.** A clone with the same path, and the same address or device number, on a volume without such an id or with a copied LVM header
(`--same-address --same-volume-id`). Everything that it can read then equals what the original reads after a reboot. A 0.2.0 store that was copied
without its file times and runs at the same address is not detected either.

No node can decide that case. Take two histories: a stopped cluster restarts; or it is cloned, and the clone starts while the original is down. The disks, the addresses and the
source database are the same in both. The first must continue with its slot, since a restart may need no operator, so the second does too. Only the operator
knows the difference, and `livemirror node --confirm-copy` now records it in the clone's store (`NodeRegistrationTest.cloneThatLooksLikeItsOriginalIsACopyOnceConfirmed`).

**The slot as evidence.** A slot that another cluster uses, or has advanced, would prove a copy. Both were tried on real nodes:

| The original, when the clone starts | The slot | Result |
| --- | --- | --- |
| Runs, on an idle database. The clone lacked its record of the mount, so nothing else revealed it. | The original had advanced it while the clone started, in both runs. | The existing check of the saved position stopped the clone, and the original continued. |
| Has stopped, as in the script | `active`, both positions and `inactive_since` are exactly those after the original's stop. The script prints them. | The clone takes it. |

So the slot helps only once the original has run since the copy. Before that, the script's two images are equal byte for byte, and the one that starts first has the
original's name, path and address. Exchanging the two files changes no input of any node, and turns the script into a plain restart beside an unused copy.
Only the device number has changed, as it can in any reboot. Every rule that passes the script therefore pauses that restart too.

**Rejected.** Copying the slot on doubt would leave one behind after each reboot, which retains WAL until the server's disk is full. SCSI
and other NVMe ids can belong to the attachment. The machine's id, its host name or the device alone change whenever a container is rescheduled, and each false
alarm costs a reload of every PostgreSQL source.

**Test.** `NodeRegistrationTest.storeOnAnotherDeviceAndPathIsAClone` and
`storeOfAnEarlierReleaseIsACopyIfItsAddressOrFilesShowThat`.

**Cost.** An upgrade from 0.2.0 that also moves the nodes, or a move of the store to another volume, pauses PostgreSQL sources until `RESUME`.
