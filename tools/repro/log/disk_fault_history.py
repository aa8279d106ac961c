#!/usr/bin/env python3
"""Runs random_history.py with power losses and stalled disks. Needs root, loop devices, mkfs.ext4 and fsfreeze.

Each node's data directory, and the object store, is an ext4 image in a private mount namespace. A power loss shuts the file
system down without flushing its journal or its page cache, which drops every write that was not synced.
"""

import fcntl
import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import random_history
from cluster import require, run_main
from network_cluster import enter_network_namespace

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
DEFAULT_FAULTS = "power_loss,power_loss_all,power_loss_all,disk_stall,disk_stall,disk_failure,store_stall"


class DiskImage:
    def __init__(self, path: Path, size_bytes: int = 4 << 30) -> None:
        self.path, self.image_path = path, path.with_suffix(".img")
        path.mkdir()
        with self.image_path.open("wb") as image:
            image.truncate(size_bytes)
        subprocess.run(["mkfs.ext4", "-q", str(self.image_path)], check=True)
        self.mount_image()
        (path / "lost+found").rmdir()

    def mount_image(self) -> None:
        subprocess.run(["mount", "-o", "loop,commit=60", str(self.image_path), str(self.path)], check=True)

    def require_mount(self) -> None:
        require(os.path.ismount(self.path), f"path={self.path} is not the mount point of its image")

    def shut_down(self) -> None:
        self.require_mount()
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def remount_image(self) -> None:
        subprocess.run(["umount", str(self.path)], check=True)
        self.mount_image()

    def set_frozen(self, is_frozen: bool) -> None:
        self.require_mount()
        subprocess.run(["fsfreeze", "--freeze" if is_frozen else "--unfreeze", str(self.path)], check=True)

    def unmount_image(self) -> None:
        subprocess.run(["umount", "--lazy", str(self.path)])


def enter_mount_namespace() -> None:
    if "REPRO_IN_MOUNT_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "REPRO_IN_MOUNT_NAMESPACE": "1"})


class DiskFaultRun(random_history.Run):
    def execute(self) -> None:
        self.options.faults = self.options.faults or DEFAULT_FAULTS
        self.disks = {node_id: DiskImage(self.cluster.directory / f"node-{node_id}") for node_id in self.node_ids}
        self.store_disk = DiskImage(self.cluster.object_directory)
        self.cluster.exit_stack.callback(self.unmount_disks)
        super().execute()

    def unmount_disks(self) -> None:
        self.cluster.stop_processes()
        for disk in [*self.disks.values(), self.store_disk]:
            disk.unmount_image()

    def cut_power(self, node_ids: list[int], disks: list[DiskImage]) -> None:
        for node_id in node_ids:
            self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
        for disk in disks:
            disk.shut_down()
        self.cluster.kill_nodes(*node_ids)
        for disk in disks:
            disk.remount_image()

    def fault_power_loss(self) -> None:
        node_id = self.choose_node()
        self.cut_power([node_id], [self.disks[node_id]])
        self.hold_fault([node_id], len(self.node_ids) > 2)
        self.cluster.start_nodes(node_id)

    def fault_power_loss_all(self) -> None:
        self.cut_power(self.node_ids, [*self.disks.values(), self.store_disk])
        self.cluster.start_nodes(*self.node_ids)

    def fault_disk_failure(self) -> None:
        """Fail all I/O of a running node's disk."""
        node_id = self.choose_node()
        self.disks[node_id].shut_down()
        self.hold_fault([node_id], len(self.node_ids) > 2)
        self.cluster.kill_nodes(node_id)
        self.disks[node_id].remount_image()
        self.cluster.start_nodes(node_id)

    def stall_disk(self, disk: DiskImage, affected_ids: list[int]) -> None:
        disk.set_frozen(True)
        try:
            time.sleep(self.random.choice((0, 0, 10)))
            self.hold_fault(affected_ids, len(self.node_ids) > 2)
        finally:
            disk.set_frozen(False)

    def fault_disk_stall(self) -> None:
        node_id = self.choose_node()
        self.stall_disk(self.disks[node_id], [node_id])

    def fault_store_stall(self) -> None:
        self.stall_disk(self.store_disk, [])


if __name__ == "__main__":
    enter_mount_namespace()
    enter_network_namespace()
    random_history.Run = DiskFaultRun
    run_main("disk_fault_history", random_history.main)
