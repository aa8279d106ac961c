"""The benchmark's workload, which loads the cluster beside the modelled sources. Only its invariants are checked."""

import subprocess

from local_cluster import wait_until

PRELOAD_TIMEOUT_SECONDS = 600
# Each transaction keeps the first two values of a source equal, and increases the other two.
INVARIANT_SQL = """
SELECT h._source, h.parcel_count, coalesce(p.parcel_count, 0), h.update_count, h.last_sequence
FROM (SELECT _source, sum(parcel_count) AS parcel_count, sum(update_count) AS update_count,
             max(last_sequence) AS last_sequence FROM hub_load GROUP BY 1) h
LEFT JOIN (SELECT _source, count(*) AS parcel_count FROM parcel WHERE status = 'at_hub' GROUP BY 1) p
       ON p._source = h._source"""


class BackgroundLoad:
    def __init__(self, options, events):
        self.options, self.events = options, events
        self.output_path = options.record_directory / "background.log"
        self.command = [options.livemirror, "generate", "--sources", str(options.background_sources)]
        self.process = None

    def start_sender(self, scenario, ingest_servers):
        """Creates the tables and sources, and returns after the preload."""

        def is_preloaded():
            if self.process and self.process.poll() is not None:
                raise RuntimeError(f"generate failed: {self.output_path.read_text()}")
            sql = "SELECT count(*) FROM system.sources WHERE name LIKE 'shard%' AND lag_ms < 500"
            return int(scenario.fetch_rows(sql)[0][0]) == self.options.background_sources

        options = self.options
        scenario.fetch_rows(subprocess.check_output([*self.command, "--schema"], text=True))
        arguments = [f"--servers={ingest_servers}", f"--rate={options.background_rate}", f"--seed={options.seed}"]
        arguments += [f"--rows={options.background_rows}", "--duration=60m", *options.tls_arguments]
        if options.external_generators:
            print("waiting for external generators", flush=True)
        else:
            with open(self.output_path, "w") as output:
                self.process = subprocess.Popen([*self.command, *arguments], stdout=output, stderr=output)
        wait_until(is_preloaded, "background preload", PRELOAD_TIMEOUT_SECONDS, interval_seconds=1)

    def stop_sender(self):
        if self.process:
            self.process.kill()
            exit_code, output = self.process.wait(), self.output_path.read_text()
            self.events.append_event("ingest_exit", source=None, cause="killed", exit_code=exit_code, stderr=output)
            self.process = None
