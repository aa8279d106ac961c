"""One source: appends its change log to the record, and pipes that file into `livemirror ingest`.

The source keeps committing while the pipe is blocked, so an outage leaves a backlog, as it does for a real shard.
"""

import fcntl
import json
import os
import subprocess
import time

from change_generator import TEMPORARY_SOURCE, ChangeGenerator, format_change
from event_log import EventLog, get_change_log_path, get_time

TICK_SECONDS = 0.003
PIPE_BYTES = 1 << 20
EXIT_TIMEOUT_SECONDS = 90
COMMIT_LINE = '{"op":"commit"}'


class Sender:
    """The main process calls the public methods by name through command_pipe."""

    def __init__(self, source, options, ingest_servers, command_pipe):
        self.source = source
        self.options = options
        self.program = options.livemirror if source == TEMPORARY_SOURCE else options.initial_livemirror
        self.arguments = ["ingest", "--servers", ingest_servers, "--source", source, *options.tls_arguments]
        self.changes_per_second = options.rate / len(options.source_names)
        self.command_pipe = command_pipe
        is_database = source in options.database_source_names
        row_count = options.database_rows if is_database else options.rows // options.sources
        self.generator = ChangeGenerator(f"{options.seed}/{source}", row_count)
        self.events = EventLog(options.record_directory, source)
        self.change_log = open(get_change_log_path(options.record_directory, source), "a+b", buffering=0)
        self.stderr_path = options.record_directory / f"{source}.stderr"
        self.end_offsets = [0]  # By sequence: the file offset after that transaction.
        self.generated_offset = self.sent_offset = self.saved_sequence = self.watermark = 0
        self.process = None
        self.unparsed_output = b""
        self.is_finished = self.expects_data_loss = False

    def run_loop(self):
        self.command_pipe.recv()  # The first message starts the source.
        due_change_count, previous_time = 0.0, time.monotonic()
        try:
            self.start_ingest(0)
            while not self.is_finished:
                now = time.monotonic()
                due_change_count += min(now - previous_time, 0.05) * self.changes_per_second
                previous_time = now
                due_change_count -= self.generate_tick(due_change_count)
                if self.process:
                    self.send_available_bytes()
                    if self.process.poll() is not None:
                        self.record_exit("data_loss" if self.expects_data_loss else "unexpected")
                        if not self.expects_data_loss:
                            self.start_ingest(0)
                if self.command_pipe.poll(max(0, now + TICK_SECONDS - time.monotonic())):
                    method_name, arguments = self.command_pipe.recv()
                    self.command_pipe.send(getattr(self, method_name)(*arguments))
        finally:
            if self.process:
                self.process.kill()

    def generate_tick(self, due_change_count):
        generator, chunks, change_count = self.generator, [], 0
        generator.queue_load_changes()
        now = get_time()
        while change_count < due_change_count or generator.queued_changes:
            transaction_size = generator.draw_integer(20)
            chunks.append(generator.generate_transaction(now, transaction_size))
            self.generated_offset += len(chunks[-1])
            self.end_offsets.append(self.generated_offset)
            change_count += transaction_size + 2
        chunks.append(generator.generate_heartbeat(now))
        self.generated_offset += len(chunks[-1])
        self.change_log.write(b"".join(chunks))
        return change_count

    def send_available_bytes(self):
        if self.sent_offset < self.generated_offset:
            data = os.pread(self.change_log.fileno(), PIPE_BYTES // 4, self.sent_offset)
            try:
                self.sent_offset += os.write(self.process.stdin.fileno(), data)
            except (BlockingIOError, BrokenPipeError):
                pass
        self.read_acknowledgements()

    def read_acknowledgements(self):
        *lines, self.unparsed_output = (self.unparsed_output + (self.process.stdout.read() or b"")).split(b"\n")
        for line in lines:
            fields = json.loads(line)
            self.saved_sequence, self.watermark = fields["saved_sequence"], fields["watermark"]
            self.events.append_event("saved", source=self.source, **fields)

    def send_backlog(self):
        deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
        while self.sent_offset < self.generated_offset and self.process.poll() is None and time.monotonic() < deadline:
            self.send_available_bytes()
            time.sleep(0.001)

    def record_exit(self, cause):
        try:
            self.process.wait(EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            cause += "_timeout"
            self.process.kill()
        self.read_acknowledgements()
        self.events.append_event(
            "ingest_exit",
            source=self.source,
            cause=cause,
            exit_code=self.process.wait(),
            stderr=self.stderr_path.read_text(),
        )
        self.process.stdin.close()
        self.process.stdout.close()
        self.process = None

    def start_ingest(self, redelivery_count):
        """Sends from redelivery_count transactions before the last acknowledged one. With 0, a loss causes a gap."""
        self.sent_offset = self.end_offsets[max(0, self.saved_sequence - redelivery_count)]
        self.unparsed_output = b""
        with open(self.stderr_path, "w") as stderr:
            command = [self.program, *self.arguments]
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, bufsize=0
            )
        fcntl.fcntl(self.process.stdin, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
        os.set_blocking(self.process.stdin.fileno(), False)
        os.set_blocking(self.process.stdout.fileno(), False)

    def kill_ingest(self):
        self.process.kill()
        self.record_exit("killed")
        return self.watermark

    def get_watermark(self):
        return self.watermark

    def replace_program(self):
        self.program = self.options.livemirror

    def expect_data_loss(self):
        self.expects_data_loss = True

    def resend_after_loss(self, saved_sequence):
        if self.process:
            self.kill_ingest()
        self.events.append_event("rollback", source=self.source)
        self.expects_data_loss, self.saved_sequence = False, saved_sequence
        self.start_ingest(0)

    def send_failing_transaction(self, cause):
        invalid_line = format_change("update", "account", '"account_id":-1', '"category":"not_a_number"')
        last_lines = {"invalid_value": [invalid_line, COMMIT_LINE], "sequence_gap": [COMMIT_LINE]}.get(cause, [])
        data = self.generator.generate_uncommitted_transaction(2 if cause == "sequence_gap" else 1, last_lines)
        self.send_backlog()
        os.set_blocking(self.process.stdin.fileno(), True)
        try:
            os.write(self.process.stdin.fileno(), data)
        except BrokenPipeError:
            pass  # The command has already rejected the transaction.
        if cause == "killed":
            time.sleep(0.3)
            self.process.kill()
        self.process.stdin.close()
        self.record_exit(cause)
        self.start_ingest(0)

    def call_generator(self, method_name, *arguments):
        getattr(self.generator, method_name)(*arguments)

    def enable_priority_column(self):
        self.generator.writes_priority = True

    def finish_input(self):
        self.send_backlog()
        self.process.stdin.close()
        self.record_exit("end_of_input")
        self.is_finished = True
        return self.watermark
