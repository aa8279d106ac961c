import { queryStatus, runSql } from "./api.js";
import { formatCount, formatDuration, formatTimestamp } from "./format.js";
import { createElement, createResultTable } from "./table.js";

// The suffix identifies this page's query in system.queries, so that it can be cancelled.
const APPLICATION_NAME = `console ${crypto.getRandomValues(new Uint32Array(1))[0].toString(16)}`;
const runButton = document.getElementById("run");
const cancelButton = document.getElementById("cancel");
const output = document.getElementById("results");

export function initializeEditor() {
  runButton.addEventListener("click", runEditorText);
  cancelButton.addEventListener("click", cancelQuery);
  document.getElementById("sql-text").addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      runButton.click();
    }
  });
}

async function runEditorText() {
  const startMillis = performance.now();
  setRunning(true);
  output.replaceChildren(createElement("p", "Running"));
  try {
    const response = await runSql(document.getElementById("sql-text").value, APPLICATION_NAME);
    const elapsedMillis = performance.now() - startMillis;
    output.replaceChildren(...response.results.flatMap((result) => renderResult(result, response.finished_at_micros, elapsedMillis)));
  } catch (error) {
    showError(error);
  } finally {
    setRunning(false);
  }
}

function cancelQuery() {
  queryStatus(`SELECT pg_cancel_backend(process_id) FROM system.queries WHERE application_name = '${APPLICATION_NAME}'`).catch(showError);
}

function setRunning(isRunning) {
  runButton.disabled = isRunning;
  cancelButton.disabled = !isRunning;
}

function showError(error) {
  output.replaceChildren(createElement("p", error.message, "error"));
}

function renderResult(result, finishedAtMicros, elapsedMillis) {
  const facts = [result.truncated ? `First ${formatCount(result.rows.length)} rows` : result.command_tag, formatDuration(elapsedMillis)];
  const snapshotMicros = result.snapshot_timestamp_micros;
  if (snapshotMicros !== null) {
    const ageMillis = Math.max(0, finishedAtMicros - snapshotMicros) / 1000;
    facts.push(`snapshot ${formatTimestamp(snapshotMicros)}`, `${formatDuration(ageMillis)} old when the query finished`);
  }
  const note = createElement("p", facts.join(" · "), "note");
  return result.column_names.length === 0 ? [note] : [note, createResultTable(result)];
}
