# The settings of the full-size run. A description can override each.
memory=12g
log_budget=3g
cache_size=16g
client_heap=22g
generator_heap=11g
warm_up_seconds=60
duration_seconds=300
# The stages and resources are sampled for this long after the warm-up.
sample_seconds=180
workload_options=(--rate 3500000 --rows 3000000000 --sources 48)
bench_options=()
