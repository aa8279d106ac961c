/** Runs a script, and returns the response with one result per statement. Throws the first statement's error. */
export async function runSql(sql, applicationName = "console status") {
  const response = await fetch(new URL("api/query", location.origin), {
    method: "POST",
    body: JSON.stringify({ sql, application_name: applicationName }),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.sql_state ? `${body.error} (SQLSTATE ${body.sql_state})` : body.error);
  }
  return body;
}

/** Returns a result's rows as objects keyed by column name. */
export function convertRows(result) {
  return result.rows.map((row) => Object.fromEntries(result.column_names.map((name, index) => [name, row[index]])));
}
