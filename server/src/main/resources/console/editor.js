import { STATUS_APPLICATION_NAME, runSql } from "./api.js";
import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatTimestamp } from "./format.js";
import { createResultTable } from "./table.js";

// The suffix identifies this page's query in system.queries, so that it can be cancelled.
const APPLICATION_NAME = `console ${crypto.getRandomValues(new Uint32Array(1))[0].toString(16)}`;
const LIVE_INTERVAL_MILLIS = 500;
const STORAGE_KEY = "sql";
const SECRET_PATTERN = /password|:\/\//i;
const editor = document.getElementById("sql-text");
const runButton = document.getElementById("run");
const cancelButton = document.getElementById("cancel");
const liveCheckbox = document.getElementById("live");
const output = document.getElementById("results");

export function initializeEditor() {
  runButton.addEventListener("click", runEditorText);
  cancelButton.addEventListener("click", cancelQuery);
  addEventListener("pagehide", () => cancelButton.click());
  editor.value = sessionStorage.getItem(STORAGE_KEY) || editor.value;
  // A browser can write its session storage to the disk.
  editor.addEventListener("input", () => sessionStorage.setItem(STORAGE_KEY, SECRET_PATTERN.test(editor.value) ? "" : editor.value));
  editor.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      runButton.click();
    }
  });
}

async function runEditorText() {
  const sql = editor.value;
  setRunning(true);
  output.replaceChildren(createElement("p", "Running"));
  try {
    do {
      const response = await runSql(sql, APPLICATION_NAME);
      if (!response.results.some((result) => result.command_tag)) throw new Error("The editor has no SQL statement.");
      output.replaceChildren(...renderResults(response));
      liveCheckbox.checked &&= response.results.every(isRepeatable);
      if (liveCheckbox.checked) await waitForNextRun();
    } while (liveCheckbox.checked);
  } catch (error) {
    showError(error);
    if (error.body?.results) output.prepend(...renderResults(error.body));
    if (error.body?.position) output.append(renderPosition(sql, error.body.position));
  } finally {
    setRunning(false);
  }
}

/** Only queries return columns, so a script that writes runs once. */
function isRepeatable(result) {
  return result.column_names.length > 0 || result.command_tag === "SET";
}

/** A hidden tab gets no animation frame, and so runs no query. */
function waitForNextRun() {
  return new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), LIVE_INTERVAL_MILLIS));
}

function cancelQuery() {
  liveCheckbox.checked = false;
  const sql = `SELECT pg_cancel_backend(process_id) FROM system.queries WHERE application_name = '${APPLICATION_NAME}'`;
  // With keepalive, the request outlives the page.
  runSql(sql, STATUS_APPLICATION_NAME, { keepalive: true }).catch(showError);
}

function setRunning(isRunning) {
  runButton.disabled = isRunning;
  cancelButton.disabled = !isRunning;
}

function showError(error) {
  output.replaceChildren(createElement("p", error.message, "error"));
}

/** position counts code points from 1. */
function renderPosition(sql, position) {
  const lines = [...sql].slice(0, position - 1).join("").split("\n");
  const column = [...lines.at(-1)].length + 1;
  const element = createElement("pre", `Line ${lines.length}, column ${column}: ${lines.at(-1)}`, "position");
  element.append(createElement("mark", sql.split("\n")[lines.length - 1].slice(lines.at(-1).length)));
  return element;
}

function renderResults(response) {
  return response.results.flatMap(renderResult);
}

function renderResult(result) {
  const outcome = result.truncated ? `First ${formatCount(result.rows.length)} rows` : result.command_tag;
  const facts = [result.rolled_back ? `${outcome}, rolled back` : outcome, formatDuration(result.elapsed_micros / 1000)];
  const snapshotMicros = result.snapshot_timestamp_micros;
  if (snapshotMicros !== null) {
    const ageMillis = Math.max(0, result.finished_at_micros - snapshotMicros) / 1000;
    facts.push(`snapshot ${formatTimestamp(snapshotMicros)}`, `${formatDuration(ageMillis)} old when the query finished`);
  }
  const notices = result.notices.filter((notice) => !notice.startsWith("snapshot_timestamp="));
  const notes = [createElement("p", facts.join(" · "), "note"), ...notices.map((notice) => createElement("p", notice, "notice"))];
  return result.column_names.length === 0 ? notes : [...notes, createResultTable(result)];
}
