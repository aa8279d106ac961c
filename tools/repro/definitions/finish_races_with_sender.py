#!/usr/bin/env python3
"""FINISH must not leave a table unreadable if the source's sender begins a load at the same time (P23, P42).

--control waits until the load has begun.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, start_cluster, wait_until


def main() -> tuple[bool, str]:
    with start_cluster() as cluster, ThreadPoolExecutor() as executor, cluster.connect() as operator:
        cluster.execute("CREATE TABLE item (id int PRIMARY KEY)")
        pending_count = 0
        for delay_millis in range(12):
            name = f"shard_{delay_millis}"
            state_query = f"SELECT state FROM system.sources WHERE name = '{name}'"
            cluster.execute(f"CREATE SOURCE {name}")
            sender = cluster.open_ingest(name)
            sender.send(encode_transaction(1, get_micros(), [{"op": "load_begin", "table": "item"}, {"op": "load_end", "table": "item"}])
                        + encode_heartbeat(get_micros()))
            wait_until(lambda: cluster.execute(state_query).rows == [("active",)], "the source is active")
            finish = executor.submit(operator.execute, f"ALTER SOURCE {name} FINISH")
            time.sleep(delay_millis / 1000)
            sender.send(encode_transaction(2, get_micros(), [{"op": "load_begin", "table": "item"}]))
            if finish.exception() is None:
                wait_until(lambda: cluster.execute(state_query).rows == [("finished",)], "the source is finished")
                if cluster.execute(f"SELECT state FROM system.tables WHERE source_name = '{name}'").rows == [("loading",)]:
                    return False, f"a finished source has left its table loading: delay_millis={delay_millis}"
            elif "the change is committed" in str(finish.exception()):
                pending_count += 1
                sender.send(encode_transaction(3, get_micros(), [{"op": "load_end", "table": "item"}]))
                wait_until(lambda: cluster.execute(state_query).rows == [("finished",)], "the source is finished after its load")
                if pending_count == 2:
                    break
        return True, f"no FINISH left a table loading; {pending_count=}"


run_main("finish_races_with_sender", main)
