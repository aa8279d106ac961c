"""Makes S3 apply the puts of catalog versions and of writable tables' files late, or lose, delay or fail their responses."""

import http.client
import random
import threading
import time

from fault_cluster import FaultCluster, S3RequestHandler


class FaultyPutHandler(S3RequestHandler):
    generator: random.Random
    has_faults = threading.Event()

    def do_PUT(self) -> None:
        is_target = "/workspaces/" in self.path or ("/catalog/" in self.path and "If-None-Match" in self.headers)
        if not (self.has_faults.is_set() and is_target and self.generator.random() < 0.6):
            return self.forward_request()
        request = ("PUT", self.path, self.rfile.read(int(self.headers["Content-Length"])),
                   {name: value for name, value in self.headers.items() if name.lower() != "expect"})

        def apply_put() -> http.client.HTTPResponse:
            connection = http.client.HTTPConnection("127.0.0.1", self.server.target_port, timeout=30)
            connection.request(*request)
            return connection.getresponse()

        fault = self.generator.choice(("lost", "lost", "delayed", "failed"))
        if fault != "lost":
            response = apply_put()
            status, content = (500, b"<Error><Code>InternalError</Code></Error>") if fault == "failed" else (response.status, response.read())
            time.sleep(self.generator.choice((0.5, 2)))
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)
            return
        put = threading.Timer(self.generator.choice((0, 0, 1.5)), apply_put)
        put.start()
        time.sleep(self.generator.choice((0.05, 0.5)))
        if self.generator.random() < 0.4:
            self.server.fault = "unavailable"
            threading.Timer(1.2, setattr, (self.server, "fault", None)).start()
        self.close_connection = True


def install_put_faults(cluster: FaultCluster, generator: random.Random) -> threading.Event:
    """Return the event that enables the faults."""
    FaultyPutHandler.generator = generator
    for proxy in cluster.s3_proxies.values():
        proxy.RequestHandlerClass = FaultyPutHandler
    return FaultyPutHandler.has_faults
