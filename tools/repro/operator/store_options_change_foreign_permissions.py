#!/usr/bin/env python3
"""`restore` and `backup` remove the group's and others' permissions from every file below --from and --to.

The directory has another program's file with mode 0644. A restore that is refused, because the directory is not empty, must
change nothing, and a backup must change only its own files. --control runs neither command on that directory.
"""

import stat

from procedures import IS_CONTROL, run_backup, run_command

from cluster import require, run_main
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 1"]
        source, = cluster.start_cluster(1)
        source.insert_rows(100, 100)
        paths = [cluster.directory / name / "reports" / "index.html"
                 for name in ("other" if IS_CONTROL else "backups", "occupied")]
        for path in paths:
            path.parent.mkdir(parents=True)
            path.write_text("another program's file")
            path.chmod(0o644)
            path.parents[1].chmod(0o755)
        status, output = run_backup(cluster)
        require(status == 0, output)
        if not IS_CONTROL:
            status, output = run_command("restore", "--from", cluster.directory / "backups", "--to", paths[1].parents[1])
            require(status != 0, f"expected a refusal: {output}")
        modes = {str(path.relative_to(cluster.directory)): f"{stat.S_IMODE(path.stat().st_mode):o}" for path in paths}
        return set(modes.values()) == {"644"}, f"expected mode 644, got {modes}"


run_main("store_options_change_foreign_permissions", main)
