# A member with a slow disk may miss a new source's start, and stays unready

`FailoverTest.diskCanBeLostAsSoonAsANewSourceIsReady` failed in its set-up after a change to checkpoints had shifted the simulator's timing. Its
member's writes take up to 2 s. A trace showed that member receiving about 20 entries per write while the sender added 400 a second. Once it has
missed the source's start, it never catches up, and it reports that it is not ready.

The test now creates another source, after healing the disk, until the slow member does become ready, and then cuts the power as before. It still
fails if readiness does not wait for a durable entry.

How often such a member misses the start, against release 0.3.0, is not established.
