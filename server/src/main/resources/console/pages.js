import { STATUS_APPLICATION_NAME, queryStatus } from "./api.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { createElement, createTable } from "./table.js";

const createTextColumn = (title, name, className = "") => ({ title, className, getValue: (row) => row[name] ?? "" });
const createNumberColumn = (title, name, format) => ({ title, className: "number", getValue: (row) => format(row[name]) });

/** The pages that show one query of the system tables. */
export const TABLE_PAGES = {
  nodes: {
    sql: "SELECT *, host || ':' || sql_port AS address FROM system.nodes ORDER BY node_id",
    isUnhealthy: (node) => node.state === "down",
    columns: [
      createTextColumn("Node", "node_id"),
      createTextColumn("State", "state"),
      createTextColumn("SQL address", "address"),
      createTextColumn("Zone", "zone"),
      createNumberColumn("Uptime", "uptime_ms", formatDuration),
      createNumberColumn("Memory", "memory_bytes", formatBytes),
      createNumberColumn("Write buffers", "write_buffer_bytes", formatBytes),
      createNumberColumn("Primary index", "primary_index_bytes", formatBytes),
      createNumberColumn("History", "history_bytes", formatBytes),
      createNumberColumn("Storage limit", "storage_limit_bytes", formatBytes),
      createNumberColumn("Sources", "serving_source_count", formatCount),
      createNumberColumn("Sessions", "session_count", formatCount),
    ],
  },
  tables: {
    sql: `SELECT schema_name, table_name, sum(live_row_count) AS live_row_count, sum(dead_row_count) AS dead_row_count,
            sum(file_count) AS file_count, sum(file_bytes) AS file_bytes, sum(rewrite_count) AS rewrite_count,
            coalesce(string_agg(source_name || ': ' || state, ', ') FILTER (WHERE state <> 'ready'), 'ready') AS state
          FROM system.tables GROUP BY schema_name, table_name ORDER BY schema_name, table_name`,
    isUnhealthy: (table) => table.state !== "ready",
    columns: [
      createTextColumn("Schema", "schema_name"),
      createTextColumn("Table", "table_name"),
      createTextColumn("State", "state", "wrapped"),
      createNumberColumn("Live rows", "live_row_count", formatCount),
      createNumberColumn("Dead rows", "dead_row_count", formatCount),
      createNumberColumn("Files", "file_count", formatCount),
      createNumberColumn("File size", "file_bytes", formatBytes),
      createNumberColumn("Rewrites", "rewrite_count", formatCount),
    ],
  },
  queries: {
    sql: `SELECT * FROM system.queries WHERE application_name <> '${STATUS_APPLICATION_NAME}' ORDER BY elapsed_ms DESC`,
    columns: [
      createTextColumn("Process", "process_id"),
      createTextColumn("Node", "node_id"),
      createTextColumn("Role", "role_name"),
      createTextColumn("Application", "application_name"),
      createNumberColumn("Elapsed", "elapsed_ms", formatDuration),
      createTextColumn("Query", "query", "wrapped code"),
      { title: "", getValue: createCancelButton },
    ],
  },
  pins: {
    sql: "SELECT * FROM system.pins ORDER BY age_ms DESC, node_id, source_name",
    columns: [
      createTextColumn("Snapshot", "snapshot_timestamp"),
      createTextColumn("Source", "source_name"),
      createTextColumn("Node", "node_id"),
      createTextColumn("Gateway", "gateway_node_id"),
      createNumberColumn("Age", "age_ms", formatDuration),
      createNumberColumn("Retained", "retained_bytes", formatBytes),
    ],
  },
};

export async function refreshTablePage(pageName) {
  const { sql, columns, isUnhealthy } = TABLE_PAGES[pageName];
  const table = createTable(columns, await queryStatus(sql), isUnhealthy);
  const section = document.querySelector(`[data-page=${pageName}]`);
  // Replacing the table would lose a click or a text selection that is in progress.
  const selection = getSelection();
  if (!section.matches(":active") && (selection.isCollapsed || !section.contains(selection.anchorNode))) {
    section.replaceChildren(table);
  }
}

function createCancelButton(query) {
  const button = createElement("button", "Cancel");
  button.addEventListener("click", () => {
    button.disabled = true;
    queryStatus(`SELECT pg_cancel_backend(${Number(query.process_id)})`).catch((error) => alert(error.message));
  });
  return button;
}
