"""The faults of a Scenario that crash a source's database, Debezium or Kafka."""

from contextlib import nullcontext

from event_log import get_time
from local_cluster import wait_until

# A transaction that a fault interrupts has no earlier record than this.
TRANSACTION_MARGIN_MICROSECONDS = 30_000_000


class ConnectorFaults:
    def restart_local_leader(self, source):
        return nullcontext() if self.options.server else self.restart_nodes([self.choose_leader([source])[1]])

    def kill_database(self, sources):
        """Crashes a database server and the node that reads its log."""
        source = self.random.choice(sources)
        self.database_servers[source].kill_server()
        with self.restart_local_leader(source):
            self.database_servers[source].start_server()

    def kill_postgres(self):
        self.kill_database(self.options.postgres_source_names)

    def kill_mysql(self):
        self.kill_database(self.options.mysql_source_names)

    def kill_debezium(self):
        """Debezium repeats the records since its last stored offset, while a source's connector restarts."""
        kill_time = get_time()
        self.kafka.kill_process("debezium")
        with self.restart_local_leader(self.random.choice(self.options.kafka_source_names)):
            self.kafka.start_debezium()
        self.repair_kafka_sources(kill_time)

    def kill_broker(self):
        kill_time = get_time()
        self.kafka.kill_process("broker")
        self.kafka.start_broker()
        self.repair_kafka_sources(kill_time)

    def repair_kafka_sources(self, kill_time):
        """Follows docs/kafka.md if a source asks for a new snapshot, and records whether the topics justify that."""
        errors, start_time = {}, get_time()

        def is_decided():
            sql = f"SELECT name, error, watermark_micros > {start_time} FROM system.sources WHERE name LIKE 'kafka%'"
            rows = self.fetch_rows(sql)
            errors.update({source: error for source, error, _ in rows if "snapshot.mode=always" in (error or "")})
            return all(source in errors or is_current == "t" for source, _, is_current in rows)

        wait_until(is_decided, "progress or error of each Kafka source", self.options.recovery_timeout, 0.5)
        damaged_sources = [
            source
            for source, error in errors.items()
            if self.kafka.has_damaged_transaction(source, error, kill_time - TRANSACTION_MARGIN_MICROSECONDS)
        ]
        self.events.append_event("new_snapshot", errors=errors, damaged_sources=damaged_sources)
        for source in errors:
            self.kafka.take_new_snapshot(source)
