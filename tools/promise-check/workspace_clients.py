"""Clients of writable tables. Each transaction inserts three entries, increments one shared row, and saves a result."""

from event_log import get_time
from queries import QUERIES
from query_clients import QueryClient

ENTRIES_PER_WRITE = 3
WORKSPACE_SCHEMA = """
CREATE SCHEMA reports AUTHORIZATION livemirror;
CREATE TABLE reports.entry (write_id bigint, part integer, PRIMARY KEY (write_id, part));
CREATE TABLE reports.saved_result (write_id bigint, source text, total numeric);
CREATE TABLE reports.head (write_count bigint NOT NULL);
INSERT INTO reports.head VALUES (0)"""
READ_SQL = """
SELECT 0, write_count FROM reports.head UNION ALL SELECT write_id, count(*) FROM reports.entry GROUP BY 1 ORDER BY 1"""


def read_entries(session):
    send_time, reply = get_time(), session.execute_sql(READ_SQL)
    head_count = sum(int(count) for write_id, count in reply.rows if write_id == "0")
    reply.rows = [row for row in reply.rows if row[0] != "0"]
    session.record_reply("entries", None, send_time, reply, "table_read", head_count=head_count)


class WorkspaceClient(QueryClient):
    def run_table_reader_step(self, session):
        read_entries(session)
        return 0.5

    def run_table_writer_step(self, session):
        send_time = get_time()
        write_id, commit_time = 10 * send_time + self.index, None
        statements = ["BEGIN"]
        saves_result = self.random.random() < 0.3
        if saves_result:
            statements.append(f"INSERT INTO reports.saved_result SELECT {write_id}, * FROM ({QUERIES['join'].sql}) q")
        statements += [
            f"INSERT INTO reports.entry SELECT {write_id}, generate_series(0, {ENTRIES_PER_WRITE})",
            f"DELETE FROM reports.entry WHERE write_id = {write_id} AND part = 0",
            "UPDATE reports.head SET write_count = write_count + 1",
        ]
        reply = first_reply = session.execute_sql(";".join(statements))
        if reply.sqlstate or self.random.random() < 0.1:
            session.execute_sql("ROLLBACK")
        else:
            commit_time = get_time()
            reply = session.execute_sql("COMMIT")
        name = "join" if saves_result else "write"
        session.record_reply(name, write_id, send_time, reply, "table_write", commit_time=commit_time)
        if commit_time and not reply.sqlstate:
            read_entries(session)
            if saves_result:
                self.read_saved_result(session, write_id, send_time, first_reply)
        return 1

    def read_saved_result(self, session, write_id, send_time, insert_reply):
        """Records the saved rows as the answer of their query, at the snapshot that the INSERT reported."""
        reply = session.execute_sql(f"SELECT source, total FROM reports.saved_result WHERE write_id = {write_id}")
        reply.notice_snapshot, reply.parameter_snapshot = insert_reply.notice_snapshot, insert_reply.parameter_snapshot
        session.record_reply("join", None, send_time, reply)
