/** The application_name of the console's own polling, which the list of running queries omits. */
export const STATUS_APPLICATION_NAME = "console status";
const STATUS_TIMEOUT_MILLIS = 5000;

/** Runs a script, and returns the response with one result per statement. A thrown error has the response as its body. */
export async function runSql(sql, applicationName, fetchOptions) {
  // location.origin omits the credentials of a URL, which fetch refuses.
  const request = { method: "POST", body: JSON.stringify({ sql, application_name: applicationName }), ...fetchOptions };
  const response = await fetch(new URL("api/query", location.origin), request).catch((error) => {
    throw new Error(`This node does not answer (${error.message}).`);
  });
  const body = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(body.sql_state ? `${body.error} (SQLSTATE ${body.sql_state})` : body.error), { body });
  }
  return body;
}

/** Returns the rows of one statement as objects keyed by column name. The timeout exposes a paused node. */
export async function queryStatus(sql) {
  const [result] = (await runSql(sql, STATUS_APPLICATION_NAME, { signal: AbortSignal.timeout(STATUS_TIMEOUT_MILLIS) })).results;
  return result.rows.map((row) => Object.fromEntries(result.column_names.map((name, index) => [name, row[index]])));
}
