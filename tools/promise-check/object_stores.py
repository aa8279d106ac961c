"""A local cluster's object store: a directory, or a bucket of a SeaweedFS server. Keys start with a store's prefix."""

import json
import os
import shutil
import subprocess
import threading
import time
import urllib.request
from contextlib import suppress

from local_cluster import is_listening, wait_until

S3_PORT_OFFSET = 80
S3_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "secret",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}
VACUUM_INTERVAL_SECONDS = 5


class DirectoryStore:
    def __init__(self, options):
        self.directory = options.record_directory / "data/store"
        self.directory.mkdir(parents=True)

    def get_location(self, prefix):
        return str(self.directory / prefix)

    def format_config_table(self):
        return ""

    def list_keys(self, prefix):
        paths = (self.directory / prefix).rglob("*")
        return [str(path.relative_to(self.directory)) for path in paths if path.is_file()]

    def read_object(self, key):
        return (self.directory / key).read_bytes()

    def write_object(self, key, data):
        (self.directory / key).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / "temporary").write_bytes(data)
        (self.directory / "temporary").replace(self.directory / key)

    def delete_prefix(self, prefix):
        shutil.rmtree(self.directory / prefix)


class S3Store:
    """The nodes use the server's S3 port. This class uses its filer's HTTP port, which needs no signature."""

    def __init__(self, options, exit_stack):
        self.port, self.cache_mib = options.base_port + S3_PORT_OFFSET, options.cache_mib
        os.environ.update(S3_ENVIRONMENT, AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.port}")
        directory = options.record_directory / "data/store"
        directory.mkdir(parents=True)
        arguments = "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -s3 -s3.port.iceberg=0"
        arguments += " -master.volumeSizeLimitMB=128 -volume.max=2000 -volume.minFreeSpace=0"
        arguments += " -master.maxParallelVacuumPerServer=64"  # It starts this many every 10 s.
        for index, name in enumerate(["s3", "master", "volume", "filer"]):
            arguments += f" -{name}.port={self.port + 2 * index} -{name}.port.grpc={self.port + 2 * index + 1}"
        with open(options.record_directory / "s3.log", "w") as log:
            self.process = subprocess.Popen([options.weed, *arguments.split()], cwd=directory, stdout=log, stderr=log)
        exit_stack.callback(self.process.wait)
        exit_stack.callback(self.process.kill)
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for port in [self.port, self.port + 6]:
            wait_until(lambda: is_listening({"host": "127.0.0.1", "sql_port": port}), f"S3 server on port={port}")
        self.send_request("POST", "")  # Creates the bucket.
        threading.Thread(target=self.vacuum_volumes, daemon=True).start()

    def vacuum_volumes(self):
        """By itself, the server frees the space of deleted objects too rarely for a high change rate."""
        while self.process.poll() is None:
            time.sleep(VACUUM_INTERVAL_SECONDS)
            with suppress(OSError):
                self.opener.open(f"http://127.0.0.1:{self.port + 2}/vol/vacuum?garbageThreshold=0.4").close()

    def send_request(self, method, path, data=None):
        url = f"http://127.0.0.1:{self.port + 6}/buckets/mirror/{path}"
        headers = {"Accept": "application/json"} | ({"Content-Type": "application/octet-stream"} if data else {})
        with self.opener.open(urllib.request.Request(url, data, headers, method=method), timeout=60) as response:
            return response.read()

    def get_location(self, prefix):
        return f"s3://mirror/{prefix}"

    def format_config_table(self):
        return f"""[s3]
region = "{S3_ENVIRONMENT["AWS_REGION"]}"
endpoint = "http://127.0.0.1:{self.port}"
access_key_id = "{S3_ENVIRONMENT["AWS_ACCESS_KEY_ID"]}"
secret_access_key = "{S3_ENVIRONMENT["AWS_SECRET_ACCESS_KEY"]}"
cache_size = "{self.cache_mib}m"
"""

    def list_keys(self, prefix):
        keys = []
        for entry in json.loads(self.send_request("GET", f"{prefix}/?limit=100000"))["Entries"] or []:
            key, is_directory = entry["FullPath"].removeprefix("/buckets/mirror/"), entry["Mode"] >> 31
            keys += self.list_keys(key) if is_directory else [key]
        return keys

    def read_object(self, key):
        return self.send_request("GET", key)

    def write_object(self, key, data):
        self.send_request("PUT", key, data)

    def delete_prefix(self, prefix):
        self.send_request("DELETE", f"{prefix}?recursive=true")
