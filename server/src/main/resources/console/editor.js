import { runSql } from "./api.js";
import { createElement, createResultTable } from "./table.js";

export function initializeEditor() {
  const form = document.getElementById("editor");
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runEditorText();
  });
  form.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      document.getElementById("run").click();
    }
  });
}

async function runEditorText() {
  const button = document.getElementById("run");
  const output = document.getElementById("results");
  const startMillis = performance.now();
  button.disabled = true;
  try {
    const response = await runSql(document.getElementById("sql-text").value, "console");
    const elapsedMillis = performance.now() - startMillis;
    output.replaceChildren(...response.results.flatMap((result) => renderResult(result, response.finished_at_micros, elapsedMillis)));
  } catch (error) {
    output.replaceChildren(createElement("p", error.message, "error"));
  } finally {
    button.disabled = false;
  }
}

function renderResult(result, finishedAtMicros, elapsedMillis) {
  const facts = [result.truncated ? `First ${result.rows.length} rows` : result.command_tag, `${elapsedMillis.toFixed(0)} ms`];
  const snapshotMicros = result.snapshot_timestamp_micros;
  if (snapshotMicros !== null) {
    const ageMillis = (finishedAtMicros - snapshotMicros) / 1000;
    facts.push(`snapshot ${new Date(snapshotMicros / 1000).toISOString()}`, `${ageMillis.toFixed(1)} ms old when the query finished`);
  }
  const note = createElement("p", facts.join(" · "), "note");
  return result.column_names.length === 0 ? [note] : [note, createResultTable(result)];
}
