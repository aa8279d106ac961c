/** Shows, while the cluster has no source, the commands that add one. */
export function showWelcome(isEmpty, node) {
  document.getElementById("welcome").hidden = !isEmpty;
  if (!isEmpty || !node) return;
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
