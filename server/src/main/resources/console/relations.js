import { queryStatus } from "./api.js";
import { createElement } from "./dom.js";

const COLUMNS_SQL = `
  SELECT n.nspname AS schema_name, c.relname AS table_name, c.relkind = 'v' AS is_view,
    has_table_privilege(c.relowner, c.oid, 'INSERT') AS is_writable, nullif(c.reltuples, -1)::bigint AS stored_row_count, pg_relation_size(c.oid) AS stored_bytes,
    string_agg(a.attname || ' ' || format_type(a.atttypid, a.atttypmod)
      || CASE WHEN a.attnum = ANY (k.conkey) THEN ', primary key' WHEN a.attnotnull THEN ', not null' ELSE '' END,
      chr(10) ORDER BY a.attnum) AS columns
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_attribute a ON a.attrelid = c.oid
    LEFT JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
  WHERE c.relkind IN ('r', 'm', 'v') AND a.attnum > 0 AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'system')
  GROUP BY 1, 2, 3, 4, 5, 6`;
// Queries read no staged source, and only one source of a reference table.
const IS_READ_SQL = `source_name IN (SELECT name FROM system.sources WHERE NOT staged) AND NOT EXISTS (
  SELECT FROM system.reference_tables r WHERE (r.schema_name, r.table_name) = (t.schema_name, t.table_name) AND r.source_name <> t.source_name)`;
const COUNTS_SQL = `
  SELECT schema_name, table_name, sum(live_row_count * (${IS_READ_SQL})::int) AS live_row_count, sum(dead_row_count) AS dead_row_count,
    sum(file_count) AS file_count, sum(file_bytes) AS file_bytes, sum(rewrite_count) AS rewrite_count,
    string_agg(source_name || ': ' || state, ', ' ORDER BY source_name) FILTER (WHERE state <> 'ready') AS problem
  FROM system.tables t GROUP BY 1, 2`;
const UNSERVED_SQL = `
  SELECT string_agg(name, ', ' ORDER BY name) AS names FROM system.sources
  WHERE NOT staged AND ((watermark IS NULL AND state <> 'finished') OR name NOT IN (SELECT source_name FROM system.tables))`;

/** Lists the tables and views. A problem says why a table's counts do not cover all its rows. */
export async function listRelations() {
  const [relations, [unserved]] = await Promise.all([
    queryStatus(`SELECT * FROM (${COLUMNS_SQL}) r LEFT JOIN (${COUNTS_SQL}) t USING (schema_name, table_name) ORDER BY 1, 2`),
    queryStatus(UNSERVED_SQL),
  ]);
  return relations.map((relation) => {
    if (relation.is_writable === "t") {
      return { ...relation, live_row_count: relation.stored_row_count, file_bytes: relation.stored_bytes };
    }
    const problems = relation.is_view === "t" ? [] : [relation.problem, unserved.names && `no counts from ${unserved.names}`].filter(Boolean);
    return { ...relation, problem: problems.length === 0 ? null : `incomplete (${problems.join("; ")})` };
  });
}

export function createColumnList(relation) {
  const details = createElement("details");
  details.append(createElement("summary", relation.table_name), createElement("pre", relation.columns));
  return details;
}
