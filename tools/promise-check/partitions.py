"""Network partitions, as nftables rules in a private network namespace. Each node runs with its own group id."""

import ctypes
import os
import subprocess
from contextlib import contextmanager

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 40_000
TABLE_NAME = "inet promise_check"


def get_group_id(node):
    return FIRST_GROUP_ID + node["id"]


class PrivateNetwork:
    """Moves this thread, and its later threads and processes, to a namespace that has only a loopback interface."""

    def __init__(self):
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"--partitions needs root: {os.strerror(ctypes.get_errno())}")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.connection_mark = 0

    @contextmanager
    def drop_packets(self, selectors):
        """Silently drops both directions of each connection, from the first packet that matches one of selectors."""
        self.connection_mark += 1  # Connections keep the marks of earlier partitions.
        rules = "".join(f"{selector} ct mark set {self.connection_mark}\n" for selector in selectors)
        script = f"""table {TABLE_NAME} {{
            chain output {{ type filter hook output priority 0; {rules} }}
            chain input {{ type filter hook input priority 0; ct mark {self.connection_mark} counter drop; }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        try:
            yield
            if "packets 0 " in subprocess.check_output(["nft", f"list table {TABLE_NAME}"], text=True):
                raise RuntimeError(f"no packet matched selectors={selectors}")
        finally:
            subprocess.run(["nft", f"delete table {TABLE_NAME}"], check=True)
