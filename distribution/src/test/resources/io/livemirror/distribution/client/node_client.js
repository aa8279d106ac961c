// Prints what node-postgres reads from the server at the URL in the first argument.
const { Pool } = require("pg");
const Cursor = require("pg-cursor");

async function printResults(client) {
  const parcels = await client.query("SELECT * FROM parcel ORDER BY parcel_id");
  const fields = parcels.fields.map((field) => [field.name, field.dataTypeID, field.dataTypeModifier]);
  console.log(parcels.command, parcels.rowCount, JSON.stringify(fields), JSON.stringify(parcels.rows));

  const text = "SELECT count(*) FROM parcel WHERE status = $1 AND updated_at > $2 AND parcel_id = ANY($3) LIMIT $4";
  for (const status of ["stuck", "delivered"]) {
    console.log((await client.query({ name: "by_status", text, values: [status, new Date(0), [1, 2, 3], 10] })).rows);
  }
  console.log((await client.query("SELECT 1 AS a; SELECT 'b' AS b")).map((result) => result.rows));
  await client.query("SELECT $1::int", ["x"]).catch((error) => console.log(error.code));

  const cursor = client.query(new Cursor("SELECT parcel_id FROM parcel WHERE parcel_id > $1 ORDER BY 1", [0]));
  console.log(await cursor.read(2), await cursor.read(2));
  await cursor.close();
}

async function main() {
  const pool = new Pool({ connectionString: process.argv[2], statement_timeout: 60000, application_name: "report" });
  const client = await pool.connect();
  await printResults(client);
  client.release();
  await pool.end();
}

main();
