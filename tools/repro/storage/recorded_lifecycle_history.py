#!/usr/bin/env python3
"""Extends recorded_history.py, whose options it takes, with rejected input, replaced senders, FINISH, DDL and node replacements.

It adds P15 to P17, P27, P40 to P42, P47 and P126. --faults selects among FAULT_NAMES.
"""

import random
import time

import recorded_history as history
from recorded_history import OPTIONS, check_promise

from cluster import encode_transaction, get_micros, run_main
from fault_cluster import log_event, poll_until
from pgwire import SqlError

INPUT_FAULT_PROMISES = {"gap": "P15", "invalid": "P16", "incomplete": "P17", "replaced_sender": "P27"}
FAULT_NAMES = [*INPUT_FAULT_PROMISES, "finish", "alter", "staged", "replace_node", "kill", "kill_all", "wipe", "pause", "silence"]


class Source(history.Source):
    input_fault: str | None = None
    is_finished = False

    def send_transaction(self) -> None:
        if self.is_finished:
            time.sleep(0.1)
            return
        super().send_transaction()
        if fault := self.input_fault:
            self.finish_source() if fault == "finish" else self.send_rejected_transaction(fault)
            self.input_fault = None

    def finish_source(self) -> None:
        """FINISH is refused while a table is loading or missing data, so a last transaction completes those."""
        changes = [{"op": "truncate", "table": table} for table in self.model.incomplete_tables]
        changes += [{"op": "load_end", "table": table} for table in self.model.loading_tables]
        for change in changes:
            self.model.apply_change(change)
        timestamp = max(self.read_clock(), self.commit_timestamp, self.watermark + 1)
        self.transactions.append((timestamp, changes))
        self.chunks.append(encode_transaction(len(self.transactions), timestamp, changes))
        self.ingest.send(self.chunks[-1])
        check_promise("P101", self.ingest.finish() == 0, self.ingest.get_stderr())
        self.cluster.execute_sql(1, f"ALTER SOURCE {self.name} FINISH")
        self.is_finished = True
        self.ingest.send = lambda data: None  # record_final_state sends every source a heartbeat.
        ingest = self.cluster.open_ingest(self.name)
        ingest.send(encode_transaction(len(self.chunks) + 1, get_micros(), [{"op": "truncate", "table": "t0"}]))
        check_promise("P42", ingest.finish() != 0 and "finished" in ingest.get_stderr(), ingest.get_stderr())

    def send_rejected_transaction(self, fault: str) -> None:
        """The model omits the transaction, so any applied part of it fails the check of later answers."""
        ingest, sequence = self.ingest, len(self.chunks) + 1
        changes = [{"op": "truncate", "table": "t1"}] + [{"op": "insert", "table": "t0", "row": {"a": index, "b": 5, "note": "x" * 200}}
                                                         for index in range(random.choice((1, 15_000)))]
        if fault == "invalid":
            changes.append({"op": "insert", "table": "t0", "row": {"a": "invalid", "b": 5}})
        if fault == "replaced_sender":
            self.ingest = self.cluster.open_ingest(self.name)
            self.ingest.send(b"".join(self.chunks[max(0, ingest.saved_sequence - 1):]))
            check_promise("P70", poll_until(lambda: self.ingest.saved_sequence >= sequence - 1, 60))
        chunk = encode_transaction(sequence + (fault == "gap"), max(self.read_clock(), self.watermark + 1), changes)
        ingest.send(chunk.removesuffix(b'{"op":"commit"}\n') if fault == "incomplete" else chunk)
        check_promise(INPUT_FAULT_PROMISES[fault], ingest.finish() != 0, fault)
        if fault != "replaced_sender":
            check_promise("P16", ingest.saved_sequence == sequence - 1, f"{fault=} {sequence=} {ingest.saved_sequence=}")
            self.ingest = self.cluster.open_ingest(self.name)
            self.ingest.saved_sequence = ingest.saved_sequence
            # The failed command may or may not have saved its closing heartbeat.
            self.watermark = max(self.watermark, self.commit_timestamp)
            self.chunks[-1] += history.encode_heartbeat(self.watermark)
            self.ingest.send(b"".join(self.chunks[max(0, ingest.saved_sequence - 1):]))


class Run(history.Run):
    remaining_names: list[str] = []

    def inject_fault(self, name: str) -> None:
        """Replace the random choice by a permutation, so that a short run has every fault."""
        if name == self.fault_name and not OPTIONS.control:
            names = OPTIONS.faults.split(",")
            self.remaining_names = self.remaining_names or self.random.sample(names, len(names))
            name = self.fault_name = self.remaining_names.pop()
        log_event(f"selected fault={name}")
        live_sources = [source for source in self.sources if not source.is_finished]
        if name in INPUT_FAULT_PROMISES or name == "finish":
            if name != "finish" or len(live_sources) > 1:
                source = self.random.choice(live_sources)
                source.input_fault = name
                super().inject_fault("pause" if name != "finish" and self.random.random() < 0.5 else "none")
                check_promise("P70", poll_until(lambda: source.input_fault is None, 100), name)
        elif name == "alter":
            self.alter_tables()
        elif name == "staged":
            self.load_staged_source()
        elif name == "replace_node":
            self.replace_node()
        else:
            super().inject_fault(name)

    def alter_tables(self) -> None:
        """Each transaction changes the stored schema, and no result of the model's queries."""
        precision = 12 + 7 * (history.counts["P47"] // 6)
        for index in range(6):
            self.cluster.execute_sql(1, f"ALTER TABLE t{index} ALTER COLUMN category TYPE numeric({precision}, 0)")
            history.counts["P47"] += 1

    def load_staged_source(self) -> None:
        name = f"staged_{get_micros()}"
        self.cluster.execute_sql(1, f"CREATE SOURCE {name} WITH (staged = true)")
        ingest = self.cluster.open_ingest(name)
        ingest.send(encode_transaction(1, get_micros(), [{"op": "load_begin", "table": "t0"},
                                                         {"op": "insert", "table": "t1", "row": {"a": "k0", "b": 0}}]))
        check_promise("P101", ingest.finish() == 0, ingest.get_stderr())
        try:
            self.cluster.execute_sql(self.random.choice(self.node_ids), f"ALTER SOURCE {name} ACTIVATE")
            check_promise("P41", False, "a loading source was activated")
        except SqlError as error:
            check_promise("P41", error.sqlstate == "55000", error)
        self.cluster.execute_sql(1, f"DROP SOURCE {name}")
        for node_id in self.node_ids:
            answer = self.cluster.describe_query(node_id, f"SET snapshot_sources = {name}; SELECT * FROM t1")
            check_promise("P40", "42704" in answer, answer)
        check_promise("P41", not any(name in answer.digests for answer in self.answers))

    def replace_node(self) -> None:
        cluster, old_id, new_id = self.cluster, self.random.choice(self.node_ids[1:]), max(self.node_ids) + 1
        cluster.start_nodes(new_id)
        cluster.wait_until_ready(new_id)
        self.node_ids.append(new_id)
        if check_promise("P126", cluster.run_admin(1, "drain", str(old_id))):
            self.node_ids.remove(old_id)
            cluster.kill_nodes(old_id)
            del cluster.processes[old_id]


if __name__ == "__main__":
    OPTIONS.faults = OPTIONS.faults or ",".join(FAULT_NAMES)
    history.Source, history.Run = Source, Run
    run_main("recorded_lifecycle_history", history.main)
