import { queryStatus } from "./api.js";
import { initializeEditor } from "./editor.js";
import { TABLE_PAGES, refreshTablePage } from "./pages.js";
import { showSources } from "./sources.js";

const REFRESH_INTERVAL_MILLIS = 1000;

function getPageName() {
  const name = location.hash.slice(1);
  return name === "sql" || Object.hasOwn(TABLE_PAGES, name) ? name : "sources";
}

function showPage() {
  const pageName = getPageName();
  document.querySelectorAll("section").forEach((section) => (section.hidden = section.dataset.page !== pageName));
  document.querySelectorAll("nav a").forEach((link) => (link.ariaCurrent = link.hash === `#${pageName}`));
  refreshPage().catch(showError);
}

function showSummary(text, isHealthy) {
  Object.assign(document.getElementById("summary"), { textContent: text, className: isHealthy ? "" : "unhealthy" });
}

function showError(error) {
  showSummary(error.message, false);
}

async function refreshPage() {
  if (Object.hasOwn(TABLE_PAGES, getPageName())) {
    await refreshTablePage(getPageName());
  }
}

async function refreshSummary() {
  const [{ text, isHealthy }, downNodes] = await Promise.all([
    queryStatus("SELECT * FROM system.sources ORDER BY name").then(showSources),
    queryStatus("SELECT node_id FROM system.nodes WHERE state = 'down' ORDER BY node_id"),
  ]);
  const sentences = [text, ...downNodes.map((node) => `Node ${node.node_id} is down.`)];
  showSummary(sentences.join(" "), isHealthy && downNodes.length === 0);
}

async function refreshPeriodically() {
  await Promise.all([refreshSummary(), refreshPage()]).catch(showError);
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLIS);
}

addEventListener("hashchange", showPage);
initializeEditor();
showPage();
refreshPeriodically();
