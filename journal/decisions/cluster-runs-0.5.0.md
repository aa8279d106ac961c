# Runs on six machines during the work on 0.5.0

## The question

On one machine, three nodes and the object store share one disk. The default workload misses the lag limit at 5 million changes a second, and the diverse one at
1.2 million, and in both the log's sync is the largest stage. Which rates pass when each of six nodes has its own disk, and what limits them then?
