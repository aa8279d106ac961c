# A disk cache that is smaller than the files in use

## Problem

Data files are scanned in place through mappings, so each had to be on the local disk in full. A new replica downloaded
everything, one object at a time, before it served, and five billion rows did not fit the test machines' disks.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Swap a row group's file for an empty one on the replay thread | A download that needs room would wait for every source's replay thread, and pins keep the old files. |
| One local file per chunk | A block can span two chunks, and kernels read it as one segment. |
| One sparse file and one mapping per object, with holes punched under it | Chosen |

Every byte of a data file is already verified before its first use, so that is where it is fetched, and a resident block
costs one more volatile read. An eviction changes the file's generation and then looks for readers. A reader takes its
reference and then compares generations. So no lock is added to a scan.

Evicting whole files would throw out the three columns that dashboards read together with the eleven that they do not. Chunks
that nothing has verified go first, and need no coordination at all.

## Consequences

- A mapping no longer outlives its object. The uploader waits 30 s instead of 5, and a replica fetches a replaced file whole
  once a pin has kept it for 10 s.
- A reference count of one does not mean that there is no reader: the row group can have been freed first.
- The first version wrote the unaligned start of a suffix request to the file without counting it, and exceeded its bound by
  4% in the test. It also sorted all objects for each refused background fetch, which took 0.75 cores with 9,000 files.

## Files whose objects are deleted

The first version retained only replaced files, and assumed that a table's files are never garbage. After a power loss of
three nodes, a follower adopted a rewrite that had been announced but was in no checkpoint. The new uploader kept the
older inputs and deleted the rewrite. The follower kept it, because its name was newer, and had not cached it. Once that
follower led, each flush and checkpoint of the source failed with 404. The simulator's object store has no partial
mappings, so it could not find this, and still cannot. `RemoteStoreTest` reproduces it.

| Option | Result |
| --- | --- |
| A longer deletion delay | Does not help: the follower never releases the file. |
| Download everything before leading | Needs a disk as large as the data, and leaves a follower's queries failing. |
| Restore at each 404 | A restore can take longer than the deletion delay, so it could repeat forever. |
| Retain each file that a committed manifest makes garbage. Restore if it is already deleted and no adoption replaces it. | Chosen |

Pins are still not tracked across nodes, so only the uploader's own pins postpone a deletion.

## Measured

With `cache_size = "17g"` and 28 GB of files in use per node, the disks held 18 to 19 GB including the log. A restart of all
three such nodes, each with about 9,000 files and 5 GB of index runs, began to replay after about a minute. Most of that was
fetching the ends of partial files again, and verifying the runs.
