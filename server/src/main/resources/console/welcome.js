/** Shows the commands that add a source, until one has a connector or has received data. */
export function showWelcome(sources, node) {
  const welcome = document.getElementById("welcome");
  // A new source has no leader for a moment, and an old one has no watermark in an outage.
  const emptyStates = welcome.hidden ? ["waiting"] : ["waiting", "unavailable"];
  welcome.hidden = !sources.every((source) => source.kind === "pushed" && emptyStates.includes(source.state));
  if (welcome.hidden || !node || document.getElementById("log-commands").textContent) return;
  const tls = location.protocol === "https:" ? " --ca-certificate ca.crt" : "";
  const sql = `livemirror sql --host ${node.host} --port ${node.sql_port}${tls} -c`;
  document.getElementById("postgres-commands").textContent = [
    "psql postgresql://USER@HOST/DATABASE -c 'CREATE PUBLICATION mirror FOR ALL TABLES'",
    `${sql} "CREATE SOURCE shard_01 FROM POSTGRES 'postgresql://USER@HOST/DATABASE' PUBLICATION 'mirror'"`,
  ].join("\n");
  document.getElementById("log-commands").textContent = [
    `${sql} "CREATE TABLE parcel (parcel_id bigint PRIMARY KEY, status text NOT NULL, weight_kg numeric(7,3)); CREATE SOURCE shard_01"`,
    `livemirror ingest --servers ${node.host}:${node.ingest_port}${tls} --source shard_01 examples/parcels.jsonl`,
  ].join("\n");
}
