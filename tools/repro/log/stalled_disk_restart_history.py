#!/usr/bin/env python3
"""Runs disk_fault_history.py with a member that restarts while another member's disk is stalled, and with a second fault afterwards.

The stalled member confirms the restarted one with entries that it has not synced. The second fault forces an election, or drops those entries.
"""

import signal
import time

import random_history
from cluster import get_micros, run_main
from disk_fault_history import DiskFaultRun, enter_mount_namespace
from fault_cluster import poll_until
from network_cluster import enter_network_namespace


class StalledDiskRestartRun(DiskFaultRun):
    def execute(self) -> None:
        self.options.faults = self.options.faults or "restart_beside_stall"
        super().execute()

    def fault_restart_beside_stall(self) -> None:
        cluster = self.cluster
        # The leader must stay, because a stalled member cannot vote.
        third_id = int(cluster.get_source_column(1, "shard_0", "leader_node_id") or 1)
        stalled_id, restarted_id = self.random.sample([node_id for node_id in self.node_ids if node_id != third_id], 2)
        second_fault = self.random.choice(("pause_third", "power_loss_third", "power_loss_stalled", "power_loss_all"))
        self.disks[stalled_id].set_frozen(True)
        try:
            time.sleep(self.random.choice((0, 1, 3)))
            self.cut_power([restarted_id], [self.disks[restarted_id]])
            cluster.start_nodes(restarted_id)
            timestamp = get_micros()
            is_saving = poll_until(lambda: any(source.ingest.watermark > timestamp for source in self.get_live_sources()), 25)
            self.fault_name += f" {stalled_id=} {restarted_id=} {is_saving=} {second_fault=}"
            if second_fault.endswith("third"):
                cluster.processes[third_id].send_signal(signal.SIGSTOP)
        finally:
            self.disks[stalled_id].set_frozen(False)
        if second_fault == "pause_third":
            time.sleep(4)
            cluster.processes[third_id].send_signal(signal.SIGCONT)
            return
        node_ids = {"power_loss_third": [third_id], "power_loss_stalled": [stalled_id]}.get(second_fault, self.node_ids)
        self.cut_power(node_ids, [self.disks[node_id] for node_id in node_ids])
        cluster.start_nodes(*node_ids)


if __name__ == "__main__":
    enter_mount_namespace()
    enter_network_namespace()
    random_history.Run = StalledDiskRestartRun
    run_main("stalled_disk_restart_history", random_history.main)
