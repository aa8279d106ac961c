package io.livemirror.system;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.execution.scheduler.TaskTimes;
import io.livemirror.sql.pgcatalog.VirtualRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The rows of {@code system.query_tasks}. */
final class TaskRows {
    private TaskRows() {}

    static List<VirtualRow> listTasks(StatusExchange exchange, Catalog catalog, RoleDefinition role) {
        List<VirtualRow> rows = new ArrayList<>();
        exchange.collectTaskReports()
                .forEach((nodeId, report) -> Objects.requireNonNull(report.tasks()).stream()
                        .filter(task -> role.administrator() || task.roleId() == role.id())
                        .forEach(task -> rows.add(describeTask(nodeId, task, catalog, role))));
        return rows;
    }

    private static VirtualRow describeTask(int nodeId, TaskTimes task, Catalog catalog, RoleDefinition reader) {
        RoleDefinition owner = catalog.roles().get(task.roleId());
        boolean isGateway = task.gatewayNodeId() == TaskTimes.GATEWAY_TASK;
        return new VirtualRow()
                .setValue("gateway_node_id", isGateway ? nodeId : task.gatewayNodeId())
                .setValue("query_started_at", task.queryStartMicros())
                .setValue("role_name", owner == null ? null : owner.name())
                .setValue("has_max_staleness", task.hasFreshnessLimit())
                .setValue("node_id", nodeId)
                .setValue("kind", isGateway ? "gateway" : "fragment")
                .setValue("is_cancelled", task.isCancelled())
                .setValue("started_at", task.startMicros())
                .setValue("elapsed_ms", task.elapsedNanos() / 1e6)
                .setValue("cpu_ms", task.cpuNanos() / 1e6)
                .setValue("slot_wait_ms", task.slotWaitNanos() / 1e6)
                .setValue("wake_up_ms", task.wakeUpNanos() / 1e6)
                .setValue("off_cpu_ms", task.offCpuNanos() / 1e6)
                .setValue("io_wait_ms", task.ioWaitNanos() / 1e6)
                .setValue("other_wait_ms", task.otherWaitNanos() / 1e6)
                .setValue("slot_grant_count", task.slotGrantCount())
                // The count includes rows that a policy hides.
                .setValue("scanned_row_count", reader.administrator() ? task.scannedRowCount() : null);
    }
}
