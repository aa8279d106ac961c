#!/usr/bin/env python3
"""A role is dropped and created again. It must not see the dropped role's session, or admit a login with the old password.

The login begins before DROP ROLE and sends its proof afterwards. --control gives the new role another name.
"""

import sys
from contextlib import suppress

from secure_cluster import SecureConnection, start_secure_cluster

from cluster import run_main
from fault_cluster import SQL_OFFSET
from pgwire import SqlError

NEW_NAME = "successor" if "--control" in sys.argv else "analyst"


def main() -> tuple[bool, str]:
    with start_secure_cluster(1) as cluster:
        class DelayedConnection(SecureConnection):
            def request_authentication(self, kind: bytes, body: bytes) -> bytes:
                if b",p=" in body:
                    cluster.execute_sql(1, f"DROP ROLE analyst; CREATE USER {NEW_NAME} PASSWORD 'new'")
                return super().request_authentication(kind, body)

        cluster.execute_sql(1, "CREATE USER analyst PASSWORD 'old'")
        with cluster.log_in("analyst", "old") as dropped:
            dropped.execute("SELECT 'confidential'")
            admitted_names = []
            with suppress(SqlError, ConnectionError):
                with DelayedConnection(cluster.get_port(1, SQL_OFFSET), cluster.ca_certificate, "analyst", "old") as delayed:
                    admitted_names = delayed.execute("SELECT current_user").rows
            with cluster.log_in(NEW_NAME, "new") as recreated:
                texts = [text for text, in recreated.execute("SELECT query FROM pg_stat_activity").rows if "confidential" in text]
        return not admitted_names and not texts, f"{admitted_names=} visible_statements={texts}"


run_main("recreated_role_inherits_access", main)
