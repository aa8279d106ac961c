# The main job with three billion rows, after 0.6.0

[Release 0.6.0](../full-size-0.6.0.md) missed every limit of latency on 24 machines. One machine cannot answer these questions, because it has no CPU steal of single nodes, no 3 ms round trip and no cost per packet:

1. Do pulled stripes and the new scheduler bring the analysts' median from 3 s to under 0.5 s, with the slow machines kept?
2. Without timers, and with direct reports, is the median lag at most 18 ms, and what do the additional packets cost?
