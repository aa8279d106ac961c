// Every value reaches the page through textContent, so names and values can never become markup.

const NUMERIC_TYPE = /^(smallint|integer|bigint|real|double precision|numeric)/;

export function createElement(tagName, text = "", className = "") {
  return Object.assign(document.createElement(tagName), { textContent: text, className });
}

/** Creates a table. Each column has a title, an optional className, and getValue(row), which returns a text, an element or null. */
export function createTable(columns, rows, isUnhealthy = () => false) {
  const table = createElement("table");
  table.createTHead().insertRow().append(...columns.map((column) => createElement("th", column.title, column.className)));
  const body = table.createTBody();
  for (const row of rows) {
    const tableRow = Object.assign(body.insertRow(), { className: isUnhealthy(row) ? "unhealthy" : "" });
    for (const column of columns) {
      const value = column.getValue(row);
      const cell = Object.assign(tableRow.insertCell(), { className: column.className ?? "" });
      cell.append(value ?? createElement("span", "null", "null"));
    }
  }
  if (rows.length === 0) {
    Object.assign(body.insertRow().insertCell(), { textContent: "No rows", className: "note", colSpan: columns.length });
  }
  const container = createElement("div", "", "table");
  container.append(table);
  return container;
}

export function createResultTable(result) {
  const columns = result.column_names.map((title, index) => ({
    title,
    className: NUMERIC_TYPE.test(result.column_type_names[index]) ? "number" : "",
    getValue: (row) => row[index],
  }));
  return createTable(columns, result.rows);
}
