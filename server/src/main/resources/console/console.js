import { convertRows, runSql } from "./api.js";
import { initializeEditor } from "./editor.js";
import { showSources } from "./sources.js";
import { createElement, createResultTable } from "./table.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const PAGE_QUERIES = {
  nodes: "SELECT * FROM system.nodes ORDER BY 1",
  tables: `SELECT table_name, count(*) AS source_count, sum(live_row_count) AS live_row_count,
             sum(dead_row_count) AS dead_row_count, sum(file_count) AS file_count, sum(file_bytes) AS file_bytes,
             sum(rewrite_count) AS rewrite_count
           FROM system.tables GROUP BY table_name ORDER BY table_name`,
  queries: "SELECT * FROM system.queries WHERE application_name <> 'console status'",
  pins: "SELECT * FROM system.pins",
};

function getPageName() {
  const name = location.hash.slice(1);
  return name === "sql" || Object.hasOwn(PAGE_QUERIES, name) ? name : "sources";
}

function showPage() {
  const pageName = getPageName();
  document.querySelectorAll("section").forEach((section) => (section.hidden = section.dataset.page !== pageName));
  document.querySelectorAll("nav a").forEach((link) => (link.ariaCurrent = link.hash === `#${pageName}`));
  refreshPage().catch(showError);
}

function showSummary({ text, isHealthy }) {
  Object.assign(document.getElementById("summary"), { textContent: text, className: isHealthy ? "" : "unhealthy" });
}

function showError(error) {
  showSummary({ text: `A request to this node failed: ${error.message}`, isHealthy: false });
}

function createCancelColumn(result) {
  const processIdIndex = result.column_names.indexOf("process_id");
  const createButton = (row) => {
    const button = createElement("button", "Cancel");
    button.addEventListener("click", () => runSql(`SELECT pg_cancel_backend(${Number(row[processIdIndex])})`).then(refreshPage).catch(showError));
    return button;
  };
  return { title: "", getValue: createButton };
}

async function refreshPage() {
  const pageName = getPageName();
  if (Object.hasOwn(PAGE_QUERIES, pageName)) {
    const [result] = (await runSql(PAGE_QUERIES[pageName])).results;
    const table = createResultTable(result, pageName === "queries" ? [createCancelColumn(result)] : []);
    document.querySelector(`[data-page=${pageName}]`).replaceChildren(table);
  }
}

async function refreshPeriodically() {
  try {
    showSummary(showSources(convertRows((await runSql("SELECT * FROM system.sources")).results[0])));
    await refreshPage();
  } catch (error) {
    showError(error);
  }
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLIS);
}

addEventListener("hashchange", showPage);
initializeEditor();
showPage();
refreshPeriodically();
