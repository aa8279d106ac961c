"""Generates one source's change log. It tracks only which keys exist; model.py derives the rows from the log."""

import random

SCHEMA = """
CREATE TABLE account (account_id bigint PRIMARY KEY, category integer NOT NULL, status text NOT NULL,
                      balance numeric(14,2), note text, revision integer NOT NULL);
CREATE TABLE tag (name varchar(40), slot integer, value bigint NOT NULL, PRIMARY KEY (name, slot));
CREATE TABLE counter (counter_id integer PRIMARY KEY, value bigint NOT NULL)"""
TEMPORARY_SOURCE = "modelled_temporary"  # It is staged, activated, finished and dropped during the run.
STATUSES = ["created", "in_transit", "at_hub", "stuck", "delivered"]
COUNTER_COUNT = 8
HOT_ACCOUNT_COUNT = 20
LOAD_ROWS_PER_TICK = 500
TAG_RELOAD_TICK_COUNT = 40


def format_begin(sequence, timestamp):
    return f'{{"op":"begin","sequence":{sequence},"commit_timestamp":{timestamp}}}'


def format_change(operation, table, key=None, row=None):
    key_field = f',"key":{{{key}}}' if key else ""
    row_field = f',"row":{{{row}}}' if row else ""
    return f'{{"op":"{operation}","table":"{table}"{key_field}{row_field}}}'


def format_tag_key(tag_id):
    return f'"name":"tag-é-{tag_id // 3}","slot":{tag_id % 3}'


class ChangeGenerator:
    def __init__(self, seed, account_count):
        self.random = random.Random(seed)
        self.initial_account_count = account_count
        self.sequence = 0
        self.commit_timestamp = 0
        self.heartbeat_timestamp = 0
        self.next_id = 0
        self.account_ids = []
        self.tag_ids = []
        self.is_loading_accounts = True
        self.remaining_tag_load_ticks = 0
        self.writes_priority = False
        self.queued_changes = []  # They go into the next transaction.

    def draw_integer(self, bound):
        return int(self.random.random() * bound)

    def allocate_id(self):
        self.next_id += 1
        return self.next_id

    def format_account_values(self):
        draw = self.draw_integer
        balance = f"{draw(1_000_000)}.{draw(100):02d}" if draw(20) else "null"
        note = f'"note {draw(1 << draw(50)):x}"' if draw(10) else "null"
        priority = f',"priority":{draw(100)}' if self.writes_priority and draw(2) else ""
        return (
            f'"category":{draw(COUNTER_COUNT)},"status":"{STATUSES[draw(len(STATUSES))]}",'
            f'"balance":{balance},"note":{note},"revision":{self.sequence}{priority}'
        )

    def format_account_insert(self, account_id):
        return format_change("insert", "account", row=f'"account_id":{account_id},{self.format_account_values()}')

    def insert_account(self):
        self.account_ids.append(self.allocate_id())
        return self.format_account_insert(self.next_id)

    def insert_tag(self):
        self.tag_ids.append(self.allocate_id())
        return format_change("insert", "tag", row=f'{format_tag_key(self.next_id)},"value":{self.sequence}')

    def change_account(self):
        draw, ids = self.draw_integer, self.account_ids
        choice = draw(100)
        if choice < 20 or len(ids) < 2 * HOT_ACCOUNT_COUNT:
            return self.insert_account()
        index = draw(HOT_ACCOUNT_COUNT) if draw(5) == 0 else draw(len(ids))
        key = f'"account_id":{ids[index]}'
        if choice < 40:
            ids[index] = ids[-1]
            ids.pop()
            return format_change("delete", "account", key)
        if choice < 65:
            return format_change("update", "account", key, f"{key},{self.format_account_values()}")
        if choice < 80:
            return format_change("update", "account", key, f'"status":"{STATUSES[draw(len(STATUSES))]}"')
        if choice < 90:
            return format_change("update", "account", key, f'"note":null,"revision":{self.sequence}')
        if choice < 98:  # A key change with omitted columns fails the table if it is applied twice.
            ids[index] = self.allocate_id()
            return format_change("update", "account", key, f'"account_id":{ids[index]}')
        if choice < 99:
            return self.format_account_insert(ids[index])
        return format_change("delete", "account", f'"account_id":{self.allocate_id()}')

    def change_tag(self):
        ids, choice = self.tag_ids, self.draw_integer(100)
        if choice < 45 or not ids:
            return self.insert_tag()
        index, value = self.draw_integer(len(ids)), f'"value":{self.sequence}'
        key = format_tag_key(ids[index])
        if choice < 65:
            ids[index] = ids[-1]
            ids.pop()
            return format_change("delete", "tag", key)
        if choice < 88:
            return format_change("update", "tag", key, value)
        if choice < 98:
            ids[index] = self.allocate_id()
            return format_change("update", "tag", key, format_tag_key(ids[index]))
        ids.append(self.allocate_id())
        missing_key = format_tag_key(self.next_id)
        return format_change("update", "tag", missing_key, f"{missing_key},{value}")

    def generate_changes(self, change_count):
        return [self.change_account() if self.draw_integer(4) else self.change_tag() for _ in range(change_count)]

    def queue_large_transaction(self, change_count):
        self.queued_changes += self.generate_changes(change_count)

    def queue_tag_truncate(self):
        self.tag_ids.clear()
        self.queued_changes.append(format_change("truncate", "tag"))

    def queue_tag_reload(self):
        self.tag_ids.clear()
        self.queued_changes.append(format_change("load_begin", "tag"))
        self.remaining_tag_load_ticks = TAG_RELOAD_TICK_COUNT

    def queue_load_changes(self):
        if self.sequence == 0:
            self.queued_changes.append(format_change("load_begin", "account"))
        if self.is_loading_accounts:
            self.queued_changes += [self.insert_account() for _ in range(LOAD_ROWS_PER_TICK)]
            if len(self.account_ids) >= self.initial_account_count:
                self.queued_changes.append(format_change("load_end", "account"))
                self.is_loading_accounts = False
        if self.remaining_tag_load_ticks:
            self.queued_changes += [self.insert_tag() for _ in range(LOAD_ROWS_PER_TICK)]
            self.remaining_tag_load_ticks -= 1
            if not self.remaining_tag_load_ticks:
                self.queued_changes.append(format_change("load_end", "tag"))

    def draw_commit_timestamp(self, now):
        choice = self.draw_integer(100)
        if choice < 5 and self.commit_timestamp:
            return self.commit_timestamp
        if choice < 8:
            return now - self.draw_integer(200_000)
        lowest = min(max(self.commit_timestamp, self.heartbeat_timestamp, now - 5_000), now)
        return lowest + self.draw_integer((now - lowest) // 2 + 1)

    def generate_transaction(self, now, change_count):
        """Returns a transaction whose first and last changes write its sequence to counters, which are hot keys."""
        self.sequence += 1
        self.commit_timestamp = self.draw_commit_timestamp(now)
        value = f'"value":{self.sequence}'
        lines = [format_begin(self.sequence, self.commit_timestamp)]
        if self.sequence == 1:
            lines += [format_change("insert", "counter", row=f'"counter_id":{n},{value}') for n in range(COUNTER_COUNT)]
        lines.append(format_change("update", "counter", '"counter_id":0', value))
        lines += self.queued_changes + self.generate_changes(change_count)
        self.queued_changes = []
        lines.append(
            format_change("update", "counter", f'"counter_id":{1 + self.draw_integer(COUNTER_COUNT - 1)}', value)
        )
        lines.append('{"op":"commit"}\n')
        return "\n".join(lines).encode()

    def generate_heartbeat(self, now):
        self.heartbeat_timestamp = now
        timestamps = [now] if self.draw_integer(50) else [now, now - 1_000_000]
        return "".join(f'{{"op":"heartbeat","timestamp":{timestamp}}}\n' for timestamp in timestamps).encode()

    def generate_uncommitted_transaction(self, sequence_offset, last_lines):
        """Returns changes that must never be visible. They are enough to fill several batches."""
        lines = [format_begin(self.sequence + sequence_offset, self.heartbeat_timestamp + 1)]
        lines.append(format_change("truncate", "counter"))
        lines += [self.format_account_insert(-index) for index in range(1, 40_000)]
        return "".join(line + "\n" for line in lines + last_lines).encode()
