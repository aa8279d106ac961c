-- One query per line. Each must give PostgreSQL's rows, column names and types, or its SQLSTATE.
-- A line that ends with "-- ordered" also compares the order, and one with "-- unsupported" must fail with 0A000.

-- Lexical rules and precedence
SELECT 1 + x::bigint * 2, -x ^ 2, 2 ^ 3 ^ 2, - 2 * 3 % 4, 1 + 2 || 'a', NOT x = 1 IS NULL, x=-1, 7-/* a /* b */ */-2 FROM a
SELECT x BETWEEN 1 AND 3 AND y > 2, x NOT BETWEEN SYMMETRIC 4 AND 1, x IS NOT DISTINCT FROM y, x > 1 IS NOT TRUE, (x > 1) IS UNKNOWN, x ISNULL FROM a
SELECT -2147483648, 2147483648, -9223372036854775808, 9223372036854775808, 1e3, .5, 1_000, 0x1F, 0b101, 0o17
SELECT 'it''s', E'a\tb\x41\101\u00e9\'', $$a'b$$, $q$a$$b$q$, "X"."Y" FROM (SELECT 1 AS "Y") "X"
SELECT interval '2 hours', interval '3' month, interval '1 2' day to hour, interval '1.5' day, timestamp with time zone '2027-01-06 10:00+02', double precision '1.5', char 'abc', 'abc'::char, date '2027-01-06' + 1
SELECT timestamptz '2027-01-06 10:00+00' AT TIME ZONE 'Asia/Tokyo', timestamp '2027-01-06' - timestamp '2027-01-01', date_trunc('hour', timestamp '2027-01-06 10:20'), now() > '2020-01-01'
SELECT extract(year FROM date '2027-01-06'), substring('abcdef' FROM 2 FOR 3), substring('abcdef' FOR 2), position('c' IN 'abc'), trim(LEADING 'a' FROM 'aab'), trim(' a '), overlay('abc' PLACING 'X' FROM 2)
SELECT 'abc' LIKE 'a%', 'a%' LIKE 'a!%' ESCAPE '!', 'ABC' NOT ILIKE 'a_c', 'abc' SIMILAR TO '(a|b)%', 'abc' OPERATOR(pg_catalog.~) '^a' COLLATE pg_catalog.default, 'a' LIKE ANY (ARRAY['b', 'a%'])
SELECT make_interval(days => 2, hours => 3), make_interval(1, 2)
SELECT 'a'::"char", 'a'::pg_catalog.char, pg_typeof('a'::"char")::text, pg_typeof('a'::char)::text
SELECT 1 one, 2 AS from, 3 name, 4 value, 5 "select"
SELECT id FROM a WHERE x / 0 BETWEEN x AND NULL OR NULL IN (x, y / 0) OR id = 1
SELECT 1 < 2 < 3
SELECT 1 +
SELECT 'unterminated'::
SELECT 123abc
SELECT FROM a
SELECT *

-- Column names
SELECT x, (x), x::text, 1::int, CAST(NULL AS varchar(3)), x + 1, abs(x), CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE y END, coalesce(x, 1), nullif(x, 1), greatest(x, y), true, NULL, 'a' FROM a
SELECT (SELECT max(x) FROM a), EXISTS (SELECT 1), ARRAY[1, 2], ARRAY(SELECT 1), (ARRAY[1, 2])[2], (ARRAY[1, 2, 3])[2:], 1 IN (SELECT 1), current_date > '2020-01-01', ARRAY[]::integer[]
SELECT count(*), avg(x), sum(x), sum(x::bigint), avg(x::real), min('a'), max(x) FILTER (WHERE y > 2) FROM a
VALUES (1, 'a'), (2.5, NULL)
TABLE c

-- Names and scopes
SELECT missing FROM a
SELECT a.missing FROM a
SELECT z.x FROM a
SELECT a.x FROM a AS renamed
SELECT x FROM a, b
SELECT 1 FROM a, a
SELECT 1 FROM missing
SELECT public.a.x, public.a.* FROM public.a
SELECT * FROM a t (p, q)
SELECT * FROM a t (p, q, r, s, u)
SELECT * FROM (SELECT x, x FROM a) t
SELECT x FROM (SELECT x, y AS x FROM a) t
SELECT * FROM (SELECT 1 AS one), c
SELECT 1 FROM a, (SELECT a.x) t
SELECT 1 FROM a, b JOIN c ON a.x = c.x
SELECT t._source, count(*) FROM a t WHERE t._source IN ('s0', 's2', 'other') GROUP BY 1
SELECT count(*) FROM a t WHERE t._source = 'other'
SELECT * FROM totals JOIN c ON key = k WHERE total > 2
SELECT to_jsonb(t), (t).x, (t.*).y, t IS NULL, t IS NOT NULL FROM c t
SELECT a.id, to_jsonb(c), row_to_json(c), to_json(a.*), c IS NULL FROM a LEFT JOIN c ON c.k = a.x
SELECT a.k, count(c), count(c.*), jsonb_agg(c ORDER BY a.id, c.id) FROM a LEFT JOIN c ON c.k = a.x GROUP BY 1
SELECT row_to_json(t) FROM (SELECT 'q"' AS "a""b", ARRAY[1, 2] AS list, NULL AS missing) t
SELECT to_jsonb(t) FROM a LEFT JOIN totals t ON key = x -- unsupported
SELECT missing_function(1)
SELECT 1 + 'a'::text

-- Joins
SELECT * FROM a JOIN b USING (k, x)
SELECT * FROM a FULL JOIN b USING (x) LEFT JOIN c USING (x)
SELECT * FROM a NATURAL RIGHT JOIN (SELECT k::bigint, y AS z FROM b) t
SELECT j.* FROM (a JOIN b USING (id)) j (p)
SELECT a.id, b.id, c.id FROM a LEFT JOIN b JOIN c ON b.k = c.k ON a.x = b.x
SELECT a.id, b.id FROM a CROSS JOIN b WHERE a.x + b.y = 4
SELECT a.id, t.one FROM a LEFT JOIN (SELECT k, 1 AS one FROM b) t ON t.k = a.x
SELECT a.id, b.id, c.id FROM a FULL JOIN c ON a._source = c._source AND a.x < c.x LEFT JOIN b ON b._source = c._source
SELECT a.id, a.x IN (SELECT y FROM c WHERE c._source = a._source) FROM a
SELECT a.id, b.id FROM a LEFT JOIN b ON false
SELECT a.id, b.id FROM a FULL JOIN b ON a.x = b.x WHERE b.y > 1 OR a.y > 1
SELECT a.id, b.id FROM a LEFT JOIN b ON b.x = (SELECT max(c.x) FROM c WHERE c.k = a.k AND c.y <> b.y)
SELECT a.id, t.* FROM a, LATERAL (SELECT a.x + 1 AS next) t
SELECT a.id, t.* FROM a LEFT JOIN LATERAL (SELECT a.x, b.id FROM b WHERE b.k = a.k ORDER BY b.id DESC LIMIT 2) t ON t.id > 2
SELECT 1 FROM a RIGHT JOIN LATERAL (SELECT a.x) t ON true
SELECT 1 FROM a JOIN b USING (missing)

-- Subqueries
SELECT id, (SELECT count(*) FROM b WHERE b.x = a.x), (SELECT count(*) + a.id FROM empty WHERE empty.x = a.x), (SELECT sum(y) FROM b WHERE b.x = a.x HAVING count(*) > 1) FROM a
SELECT id, (SELECT y FROM b WHERE b.k >= 0 AND a.id >= 0) FROM a
SELECT (SELECT id FROM b)
SELECT (SELECT id, k FROM b)
SELECT (SELECT id FROM empty), NULL IN (SELECT id FROM empty), NULL::integer NOT IN (SELECT id FROM c), 1 = ALL (SELECT id FROM empty)
SELECT id, x IN (SELECT y FROM b), x NOT IN (SELECT y FROM b WHERE b.k = a.k), x > ALL (SELECT y FROM b WHERE b.k = a.k) FROM a
SELECT id, ARRAY(SELECT b.id FROM b WHERE b.k = a.k ORDER BY b.id DESC) FROM a
SELECT id FROM a WHERE EXISTS (SELECT 1 / 0 FROM b WHERE b.x = a.x LIMIT 1)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND NOT EXISTS (SELECT 1 FROM c WHERE c.x = a.x AND c.y = b.y))
SELECT id, CASE WHEN (SELECT count(*) FROM b WHERE b.k = a.k) = 1 THEN (SELECT b.id FROM b WHERE b.k = a.k) END FROM a
SELECT CASE WHEN (SELECT count(*) FROM b) = 1 THEN (SELECT id FROM b) ELSE 0 END
SELECT id, coalesce(id, (SELECT b.id FROM b WHERE b.id <> a.id)) FROM a
SELECT id, (SELECT b.id FROM b WHERE b.k = a.k) FROM a WHERE (SELECT count(*) FROM b WHERE b.k = a.k) <= 1
SELECT id, (SELECT 10 / b.id FROM b WHERE b.id = a.id + 1) FROM a
SELECT k, (SELECT count(*) FROM b WHERE b.k = a.k) FROM a GROUP BY ROLLUP (k)
SELECT (SELECT count(*) FROM b WHERE b.x = a.x) FROM a GROUP BY k
SELECT sum((SELECT max(y) FROM b WHERE b.k = a.k)) FROM a
SELECT (SELECT min(y) FROM b WHERE b.k = a.k), count(*) FROM a GROUP BY 1
SELECT ((SELECT 1) + 2), ((SELECT 1) UNION SELECT 1), 1 IN ((SELECT 1), 2)
SELECT (SELECT sum(a.x)) FROM a -- unsupported
SELECT id FROM a WHERE (x, y) < (3, 2) OR (k, x) IN ((1, 1), (2, 3)) OR (x, y) IS NULL
SELECT ROW(1, 2) -- unsupported

-- Grouping
SELECT x + 1, (x + 1) * 2, count(*) FROM a GROUP BY x + 1
SELECT x AS k, count(*) FROM a GROUP BY k
SELECT x % 2 AS parity, count(*) FROM a GROUP BY parity HAVING min(y) < 5 ORDER BY sum(id), 1 -- ordered
SELECT id, x, count(*) FROM a GROUP BY id
SELECT x, count(*) FROM a
SELECT 1 FROM a WHERE count(*) > 1
SELECT sum(count(*)) FROM a
SELECT count(*) FROM a GROUP BY 1
SELECT 1 FROM a GROUP BY 2
SELECT 1 FROM a HAVING true
SELECT 'label', count(*) FROM empty GROUP BY 1
SELECT count(*), sum(x), count(DISTINCT x) FROM empty
SELECT k, x, grouping(k, x), count(*), sum(y) FROM a GROUP BY CUBE (k, x)
SELECT k, count(*), sum(x) FROM empty GROUP BY GROUPING SETS ((), k, ())
SELECT k, x, count(*) FROM a GROUP BY DISTINCT ROLLUP (k, x), ROLLUP (k)
SELECT p, q, r, s, count(*) FROM (SELECT k, k, x + 1, x + 1 FROM c) t (p, q, r, s) GROUP BY CUBE (p, q, r, s)
SELECT k, count(DISTINCT x), count(DISTINCT y), sum(DISTINCT x), avg(y) FROM a GROUP BY k
SELECT k, string_agg(x::text, ',' ORDER BY id DESC), array_agg(DISTINCT y), bool_and(x > 0) FROM a GROUP BY k
SELECT array_agg(id), string_agg(id::text, '') FROM (SELECT id FROM a ORDER BY id DESC) t
SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY x), percentile_disc(0.5) WITHIN GROUP (ORDER BY y DESC), mode() WITHIN GROUP (ORDER BY k) FROM a
SELECT '{}'::json GROUP BY 1
SELECT c.y, count(l.id), sum(l.y), avg(l.y), min(l.id) FROM c LEFT JOIN large l ON l.x = c.x GROUP BY 1
SELECT c.id, count(*), avg(coalesce(l.y, 9)), max(CASE WHEN l.y > 2 THEN 1 ELSE 0 END), count(*) FILTER (WHERE l.y IS NULL), count(*) FILTER (WHERE l.y > 1) FROM c LEFT JOIN large l ON l.x = c.y GROUP BY 1
SELECT a.id, count(*), sum(10 / l.x) FROM a LEFT JOIN large l ON l.x = a.id + 1 GROUP BY 1
SELECT a.id, count(*), sum(coalesce(l.y, 9)), bool_or(l.y IS NULL) FROM a LEFT JOIN large l ON l.x = a.id GROUP BY 1
SELECT c.y, count(*), avg(l.y), max(l.id) FROM large l LEFT JOIN c ON l.x = c.x AND l.x > c.k GROUP BY 1
SELECT count(*), sum(l.y), avg(l.y) FROM large l JOIN empty e ON l.x = e.x
SELECT id, x NOT IN (SELECT y FROM large), EXISTS (SELECT FROM large l WHERE l.x = c.y) FROM c

-- Windows
SELECT id, row_number() OVER w, lag(x) OVER w, lead(x, 2, -1) OVER w, ntile(3) OVER w, sum(x) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM a WINDOW w AS (PARTITION BY k % 2 ORDER BY id)
SELECT id, percent_rank() OVER (ORDER BY x), cume_dist() OVER (ORDER BY x), first_value(y) OVER (ORDER BY id), nth_value(y, 2) OVER (ORDER BY id), count(*) FILTER (WHERE x > 1) OVER () FROM a
SELECT k, sum(sum(x)) OVER (ORDER BY k), rank() OVER (ORDER BY count(*)) FROM a GROUP BY k
SELECT id, count(*) OVER (ORDER BY date '2027-01-01' + x DESC RANGE BETWEEN interval '1 day' PRECEDING AND '2 days' FOLLOWING), count(*) OVER (ORDER BY x / 2.0 RANGE 0.5 PRECEDING) FROM a
SELECT * FROM (SELECT id, k, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM a) t WHERE k > 1 AND id > 3 AND r < 3
SELECT id, row_number() OVER () FROM (SELECT id FROM a ORDER BY id DESC) t
SELECT id FROM a ORDER BY row_number() OVER (ORDER BY id DESC) -- ordered
SELECT 1 FROM a WHERE rank() OVER () > 1
SELECT rank() FROM a
SELECT sum(x) OVER missing FROM a
SELECT sum(x) OVER (ORDER BY x RANGE -1 PRECEDING) FROM a
SELECT sum(x) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM a

-- Ordering, DISTINCT and limits
SELECT x, y FROM a ORDER BY x DESC NULLS LAST, 2 NULLS FIRST -- ordered
SELECT -id AS id FROM a ORDER BY id -- ordered
SELECT -id AS id FROM a ORDER BY id + 0 LIMIT 3 OFFSET 2 -- ordered
SELECT * FROM (SELECT id FROM a ORDER BY id DESC) t WHERE id > 3 -- ordered
SELECT k FROM a ORDER BY k FETCH FIRST 2 ROWS WITH TIES -- ordered
SELECT id FROM a ORDER BY id LIMIT ALL OFFSET (SELECT count(*) FROM c) -- ordered
SELECT id FROM a ORDER BY id LIMIT NULL -- ordered
SELECT id FROM a LIMIT -1
SELECT DISTINCT k % 2, 'a' FROM a ORDER BY k % 2 -- ordered
SELECT DISTINCT k FROM a ORDER BY x
SELECT DISTINCT ON (k) k, id FROM a ORDER BY k DESC, id DESC -- ordered
SELECT DISTINCT ON (k) id FROM a ORDER BY id
SELECT x AS z, y AS z FROM a ORDER BY z
SELECT count(DISTINCT r) FROM (SELECT random() AS r FROM a ORDER BY 1) t WHERE r = r

-- Set operations and WITH
SELECT x FROM a UNION SELECT 2.5 UNION SELECT NULL ORDER BY 1 -- ordered
SELECT '1' UNION ALL SELECT 2
SELECT 'a' UNION SELECT 'b'
SELECT x FROM a EXCEPT ALL SELECT x FROM b INTERSECT SELECT x FROM c
(SELECT id FROM a ORDER BY id LIMIT 2) UNION ALL (SELECT id FROM b ORDER BY id DESC LIMIT 2) ORDER BY id DESC LIMIT 3 -- ordered
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT true
SELECT 1.5::numeric(4,1) UNION ALL SELECT 1.25::numeric(5,2)
VALUES ((SELECT max(id) FROM a)), (1) ORDER BY column1 -- ordered
WITH t (p) AS (SELECT x, y FROM a), u AS (SELECT * FROM t WHERE p > 1) SELECT * FROM t JOIN u USING (y)
SELECT id, y IN (WITH t AS (SELECT x, y FROM large l WHERE l.k = a.k) SELECT y FROM t WHERE x > (SELECT avg(x) FROM t)) FROM a
WITH t AS (SELECT max(y) AS top FROM c) SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.y + a.x = (SELECT top FROM t))
WITH a AS (SELECT id + 1 AS id FROM a) SELECT * FROM a
WITH t AS (SELECT random() AS r) SELECT l.r = r.r FROM t l, t r
WITH t AS MATERIALIZED (SELECT k, count(*) AS n FROM a GROUP BY k) SELECT b.id FROM b JOIN t USING (k) WHERE n = (SELECT max(n) FROM t) ORDER BY 1 -- ordered
WITH RECURSIVE t (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM t WHERE n < 5) SELECT sum(n) FROM t
WITH RECURSIVE t AS (SELECT id, x, 'r' AS path FROM a WHERE id = 9 UNION SELECT a.id, a.x, left(path || a.id, 4) FROM a JOIN t ON a.id = t.x) SELECT * FROM t
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT n FROM t LIMIT 3
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM t WHERE n < 2) SELECT * FROM t
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT 2) SELECT * FROM t
WITH t AS (SELECT 1), t AS (SELECT 2) SELECT 1

-- Functions that return sets
SELECT * FROM generate_series(1, 3) -- ordered
SELECT g, n FROM generate_series(5, 1, -2) WITH ORDINALITY t (g, n) -- ordered
SELECT g FROM generate_series(1, 2) g
SELECT g, (SELECT count(*) FROM large WHERE x = g) FROM generate_series(6, 0, -1) g -- ordered
SELECT id, g FROM c, generate_series(1, c.x) g
SELECT id, g FROM c LEFT JOIN generate_series(1, c.x) g ON g > 2
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a']) WITH ORDINALITY -- ordered
SELECT id, generate_series(1, x), unnest(ARRAY['a', 'b']) FROM c
SELECT count(*), generate_series(1, 2), rank() OVER () FROM c
SELECT jsonb_array_elements(d) ->> 'id', jsonb_array_elements(jsonb_array_elements(d) -> 'items') FROM (VALUES ('[{"id": 1, "items": [10, 11]}, {"id": 2, "items": [20]}]'::jsonb)) t(d)
SELECT id, generate_series(1, generate_series(1, generate_series(1, 2))), unnest(ARRAY['a', 'b', 'c']), generate_series(0, unnest(ARRAY[1, 0])) FROM c
SELECT id, generate_series(1, unnest(ARRAY[1, 2])), count(*) OVER () FROM c
SELECT unnest(ARRAY[1, 2]), generate_series(1, unnest(ARRAY[1, 2])), count(*) FROM c GROUP BY 1, 2
SELECT unnest(ARRAY[x, y]) AS v, count(*) FROM a GROUP BY 1
SELECT array_agg(v * 2) FROM unnest(ARRAY[3, 1, 2]) v
SELECT * FROM jsonb_each('{"a": 1, "b": [2]}') e, jsonb_array_elements_text('["x"]') f
SELECT (t.keys).x, (t.keys).n, n FROM (SELECT information_schema._pg_expandarray(ARRAY[7, 8]) AS keys, (information_schema._pg_expandarray(ARRAY[7, 8])).n) t
SELECT * FROM upper('a') u, lower('B') WITH ORDINALITY

-- A stable function fails only for a row that reaches it, and cheap conjuncts are evaluated first.
SELECT convert_from('\xff01'::bytea, 'UTF8') LIKE substring('42' FROM 0 FOR NULL::integer)
SELECT convert_from('\xff01'::bytea, 'UTF8')
SELECT id, CASE WHEN x > 100 THEN to_date('bad', 'YYYY') END, CASE WHEN x > 100 THEN concat('b', 'ad')::integer END FROM a
SELECT id, CASE WHEN x > 100 THEN 'bad'::text::date END, CASE WHEN x > 100 THEN now() + interval '1000000 years' END FROM a
SELECT id, CASE WHEN x > 1 THEN to_date('bad', 'YYYY') END FROM a
SELECT to_date('bad', 'YYYY') FROM empty
SELECT 1 / 0 FROM empty
SELECT id FROM large WHERE y / (x - y) > 0 AND x <> y
SELECT id FROM large WHERE y / (x - y) = 1 AND x + 0 <> y + 0
SELECT a.id, b.id FROM a JOIN b ON a.k = b.k AND a.y / (a.x - b.x) > 0 AND a.x <> b.x

-- Queries that analysts write.
SELECT g, count(*) OVER (ORDER BY t RANGE '1 month' PRECEDING), count(*) OVER (ORDER BY t RANGE BETWEEN CURRENT ROW AND '1 month' FOLLOWING) FROM generate_series(1, 200) g, LATERAL (SELECT timestamp '2025-01-01' + g * interval '17:23:11' AS t) times
SELECT count(DISTINCT (x, y)), count(DISTINCT (x::text, y / 2.0, k > 1)) FILTER (WHERE id > 3) FROM large
SELECT count(DISTINCT (x, y * interval '1 day')) FROM large -- unsupported
SELECT replace(json_agg(t)::text, chr(10), '|') FROM (SELECT id, x FROM a ORDER BY id) t
SELECT replace(json_agg(b.* ORDER BY a.id)::text, chr(10), '|'), json_agg(b.x ORDER BY a.id) FROM a LEFT JOIN b ON a.id = b.id + 2
SELECT l.id, r.id, (date '2025-01-01' + l.x, date '2025-01-01' + l.y) OVERLAPS (date '2025-01-01' + r.x, date '2025-01-01' + r.y) FROM large l, large r
SELECT (time '01:00', time '03:00') OVERLAPS ('02:00', '04:00'), NOT (timestamp '2025-01-01', '2025-01-02') OVERLAPS ('2025-01-02', '2025-01-03')
SELECT (1, 2, 3) OVERLAPS (1, 2)
SELECT id, lag(id) OVER (), lead(id, 2) OVER (), ntile(4) OVER (), sum(id) OVER (ROWS UNBOUNDED PRECEDING), rank() OVER (), sum(id) OVER () FROM (SELECT * FROM large ORDER BY x DESC, id) t
SELECT id, first_value(id) OVER (), last_value(id) OVER (), array_agg(id) OVER (), count(*) OVER (ROWS 2 PRECEDING EXCLUDE TIES) FROM (SELECT * FROM a ORDER BY y, id DESC) t
SELECT nullif(NULL::integer, x) < 1 / (x - x), nullif(y, NULL) FROM a
SELECT id FROM a WHERE a._source IN ('s0', NULL)
SELECT sum(DISTINCT ('x' || md5(id::varchar))::bit(64)::bigint::decimal(65, 0) * 18446744073709551616 + ('x' || substr(md5(id::varchar), 17))::bit(64)::bigint + x) FROM large
SELECT id, ('x' || md5(x::text))::bit(32)::int, ('X' || to_hex(id))::bit(13)::int, 'b101'::bit(2)::bigint, '011'::bit(5)::int, ''::bit(3)::int FROM a
SELECT ('x' || id || 'g')::bit(4)::int FROM a
SELECT '012'::text::bit(2)::int
SELECT id::bit(4)::int FROM a -- unsupported
SELECT id FROM a WHERE k * 2 NOT IN (k + id / 0, -1, NULL)
SELECT id, k IN (id / 0, 0, 1, 2, 3, 4, 5), x NOT IN (y, 1, k, 2) FROM a
SELECT CASE 1 WHEN 2 THEN avg(DISTINCT 1 / 0) END, coalesce(1, count(1 / 0)), count(*) FROM a
SELECT sum(1 / 0) FROM empty

-- Correlated inequalities, and the first rows of each group
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.k = a.k AND l.y < a.y ORDER BY l.y DESC, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.x IS NOT DISTINCT FROM a.x AND l.y < a.y ORDER BY l.y DESC, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.y < a.y ORDER BY l.y DESC, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.k = a.k AND l.y <= a.y ORDER BY l.y DESC NULLS LAST, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.y <= a.y ORDER BY l.y DESC NULLS LAST, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.k = a.k AND l.y > a.y ORDER BY l.y ASC, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.x IS NOT DISTINCT FROM a.x AND l.y > a.y ORDER BY l.y ASC, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.y > a.y ORDER BY l.y ASC, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.k = a.k AND l.y >= a.y ORDER BY l.y ASC NULLS FIRST, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.y >= a.y ORDER BY l.y ASC NULLS FIRST, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.k = a.k AND l.y < a.y ORDER BY l.y ASC, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.x IS NOT DISTINCT FROM a.x AND l.y < a.y ORDER BY l.y ASC, l.x DESC, l.id LIMIT 1) n ON true
SELECT a.id, n.* FROM a LEFT JOIN LATERAL (SELECT l.id, l.y, 1 AS one FROM large l WHERE l.y < a.y ORDER BY l.y ASC, l.x DESC, l.id LIMIT 1) n ON true
SELECT id, (SELECT count(*) FROM large l WHERE l.y < a.y), (SELECT sum(coalesce(l.y, 9)) FILTER (WHERE l.k > 1) FROM large l WHERE l.x = a.x AND a.y::bigint < l.y) FROM a
SELECT id, EXISTS (SELECT FROM b WHERE b.y < a.y) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.x = a.x AND b.y * 0.5 < a.y)
SELECT id, (SELECT count(*) FROM large l WHERE l.y <= a.y), (SELECT sum(coalesce(l.y, 9)) FILTER (WHERE l.k > 1) FROM large l WHERE l.x = a.x AND a.y::bigint <= l.y) FROM a
SELECT id, EXISTS (SELECT FROM b WHERE b.y <= a.y) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.x = a.x AND b.y * 0.5 <= a.y)
SELECT id, (SELECT count(*) FROM large l WHERE l.y > a.y), (SELECT sum(coalesce(l.y, 9)) FILTER (WHERE l.k > 1) FROM large l WHERE l.x = a.x AND a.y::bigint > l.y) FROM a
SELECT id, EXISTS (SELECT FROM b WHERE b.y > a.y) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.x = a.x AND b.y * 0.5 > a.y)
SELECT id, (SELECT count(*) FROM large l WHERE l.y >= a.y), (SELECT sum(coalesce(l.y, 9)) FILTER (WHERE l.k > 1) FROM large l WHERE l.x = a.x AND a.y::bigint >= l.y) FROM a
SELECT id, EXISTS (SELECT FROM b WHERE b.y >= a.y) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.x = a.x AND b.y * 0.5 >= a.y)
SELECT a.id, n.id FROM a LEFT JOIN LATERAL (SELECT id FROM large l WHERE l.k = a.k AND l.y BETWEEN a.x AND a.y ORDER BY l.y DESC, l.id LIMIT 3) n ON true
SELECT id, (SELECT l.id + a.id FROM large l WHERE l.x::text = a.x::text AND l.id < a.id * 3 ORDER BY l.id DESC LIMIT 1) FROM a
SELECT a.*, n.* FROM a, LATERAL (SELECT count(*), count(DISTINCT l.x), sum(a.k / coalesce(l.id + 1, 0)), array_agg(l.id ORDER BY l.id) FROM large l WHERE l.y > a.x AND l.y < a.y) n
SELECT id FROM a WHERE x > (SELECT avg(l.x) FROM large l WHERE l.id < a.id AND l.y < (SELECT max(b.y) FROM b WHERE b.id < l.id))
SELECT id, r FROM (SELECT id, rank() OVER (PARTITION BY x ORDER BY y DESC) r FROM large) t WHERE r <= 2
SELECT id, r FROM (SELECT id, row_number() OVER (PARTITION BY k ORDER BY 'common prefix' || y NULLS FIRST, id) r FROM large) t WHERE r < 3
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY (y - 3) / 2.0, id) r FROM large) t WHERE r = 4
SELECT ((ARRAY['{"k": 1}'::jsonb])[id])['k'] FROM a
SELECT (('{{1,2},{3,4}}'::integer[])[id])[2] FROM a
SELECT least('x', ARRAY[id], ARRAY[now()]) FROM a
SELECT id / 2, sum(CASE WHEN y > 2 THEN x * 1.50 ELSE 0 END)::text, (sum(coalesce(x * 0.5, 0)) FILTER (WHERE y > 0))::text FROM large GROUP BY 1
SELECT sum(CASE WHEN y > 2 THEN x * 1.50 ELSE 0 END), sum(coalesce(x * 0.5, 0)) FROM empty
SELECT id / 3, percentile_cont(0.2) WITHIN GROUP (ORDER BY x), percentile_cont(0.9) WITHIN GROUP (ORDER BY x), percentile_cont(1) WITHIN GROUP (ORDER BY x) FILTER (WHERE y > 3) FROM large GROUP BY ROLLUP (1)
SELECT percentile_disc(0.2) WITHIN GROUP (ORDER BY x), percentile_disc(0) WITHIN GROUP (ORDER BY x) FROM empty
-- The order of a WITH query
WITH s AS (SELECT id, k FROM large ORDER BY x DESC, id) SELECT id, (SELECT max(y) FROM b WHERE b.k = s.k) FROM s LIMIT 5 -- ordered
WITH s AS (SELECT id FROM large ORDER BY x, id DESC) SELECT id, row_number() OVER (), lag(id) OVER () FROM s
WITH s AS MATERIALIZED (SELECT id FROM large ORDER BY y, id DESC LIMIT 20) SELECT array_agg(id), ARRAY(SELECT id FROM s) FROM s
WITH s AS (SELECT id FROM large ORDER BY y, id DESC), t AS (SELECT * FROM s WHERE id > 3) SELECT string_agg(id::text, ',') FROM t
WITH s AS (VALUES (1), (3), (2) ORDER BY -column1) SELECT array_agg(column1) FROM s
SELECT id, count(*) OVER () FROM (SELECT id FROM large ORDER BY x DESC, id) s LIMIT 5 -- ordered
SELECT DISTINCT ON (k) k, id FROM (SELECT k, id FROM large ORDER BY k, x DESC, id) s
-- A volatile call in a correlated subquery
SELECT count(DISTINCT (SELECT m.id FROM large m WHERE m.k = l.k ORDER BY random() LIMIT 1)) > 12 FROM large l
SELECT count(DISTINCT (SELECT sum(random()) FROM large m WHERE m.k = l.k)) FROM large l
SELECT count(DISTINCT (SELECT sum(random()) FROM large m WHERE m.k >= l.k)) FROM large l
SELECT count(DISTINCT (SELECT r FROM (SELECT k, random() AS r FROM large m WHERE l.id IS NOT NULL) n WHERE n.k = l.k LIMIT 1)) FROM large l
-- Guards
SELECT k, sum(60 / x) FILTER (WHERE x <> 0), count(DISTINCT 60 / y) FILTER (WHERE y > 0), array_agg(id ORDER BY 60 / x, id) FILTER (WHERE x > 0) FROM large GROUP BY ROLLUP (k)
SELECT id, sum(60 / x) FILTER (WHERE x <> 0) OVER (PARTITION BY k) FROM large
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY 60 / x) FILTER (WHERE x <> 0), sum((SELECT id FROM a WHERE id = 6 / l.x)) FILTER (WHERE x > 0) FROM large l
SELECT id, CASE WHEN x <> 0 THEN (SELECT y FROM a WHERE a.id = 6 / l.x) END, CASE WHEN x <> 0 THEN EXISTS (SELECT FROM a WHERE a.id = 6 / l.x) END, CASE WHEN x <> 0 THEN 6 / x IN (SELECT k FROM a) END FROM large l
SELECT id, CASE WHEN x <> 0 THEN (SELECT sum(a.id / l.x) FROM a WHERE a.k = l.k) END, CASE WHEN id < 14 THEN (SELECT 1 / count(*) FROM a WHERE a.id = l.id) END FROM large l
SELECT id, x = 0 OR (SELECT y FROM a WHERE a.id = 6 / l.x) > 2, x <> 0 AND EXISTS (SELECT FROM generate_series(1, 5, l.x)) FROM large l
SELECT id FROM large l WHERE x = 0 OR (SELECT y FROM a WHERE a.id = 6 / l.x) > 2
SELECT x, y + 1, CASE WHEN x <> 0 AND y + 1 > count(*) THEN (SELECT y FROM a WHERE a.id = 6 / l.x) END FROM large l GROUP BY x, y + 1
SELECT id, (x > 0 AND 6 / x > 2) OR (x < 0 AND 6 / x > 2) FROM large
-- Keys that repeat a subquery or a window call
SELECT (SELECT y FROM a WHERE a.id = l.k), count(*) FROM large l GROUP BY (SELECT y FROM a WHERE a.id = l.k)
SELECT (id - (SELECT min(id) FROM a)) / 4, count(*) FROM large GROUP BY (ID - (select MIN(id) from a)) / 4
SELECT DISTINCT count(*) OVER (PARTITION BY k) FROM large ORDER BY count(*) OVER (PARTITION BY k) -- ordered
SELECT count(*), row_number() OVER () FROM (SELECT id FROM a ORDER BY x) s
SELECT v, count(*) OVER (ORDER BY v RANGE BETWEEN 1 FOLLOWING AND 10 FOLLOWING), count(*) OVER (ORDER BY v RANGE 10 PRECEDING) FROM (VALUES (9223372036854775807), (9223372036854775806), (-9223372036854775807)) t (v)
SELECT k FROM a GROUP BY k HAVING EXISTS (SELECT FROM b WHERE b.id > max(a.id)) -- unsupported
SELECT normalize('a', NFC) -- unsupported
SELECT sum(t::int) FILTER (WHERE t <> 'x'), max(CASE WHEN t <> 'x' THEN (SELECT y FROM a WHERE a.id = v.t::int) END) FROM (VALUES ('1'), ('x')) v (t)
WITH RECURSIVE total AS (SELECT count(*) FROM a), a AS (SELECT 1) TABLE total -- unsupported
SELECT percentile_disc(k / 9.0) WITHIN GROUP (ORDER BY x) FROM a GROUP BY ROLLUP (k) -- unsupported
SELECT k, percentile_disc(k / 9.0) WITHIN GROUP (ORDER BY x) FROM a GROUP BY k
SELECT count(*) FROM large l WHERE EXISTS (SELECT FROM (SELECT id FROM large ORDER BY random() LIMIT 30) s WHERE s.id = l.id)
SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k AND CASE WHEN a.x > 1 THEN b.y + 1 IN (SELECT y FROM c) END
-- A subquery fails if a row evaluates it, and only then
SELECT CASE WHEN id = 3 THEN (SELECT 1 / min(id) FROM b) END FROM a
SELECT id FROM a WHERE id <> 3 OR k = (SELECT id FROM b)
SELECT CASE WHEN id = 3 THEN (SELECT (SELECT ln(min(id)) FROM b) FROM c LIMIT 1) END FROM a
SELECT sum((SELECT id FROM b)) FILTER (WHERE id = 3) FROM a
SELECT id FROM a LIMIT (SELECT id FROM b)
SELECT CASE WHEN id < 3 THEN (SELECT sum(6 / b.id) FROM b WHERE b.id = a.id) END FROM a
SELECT CASE WHEN id = 13 THEN id IN (SELECT 6 / id FROM b) END FROM a
SELECT CASE WHEN id = 3 THEN (SELECT id FROM large l WHERE l.k = a.k) END FROM a
WITH m AS MATERIALIZED (SELECT 1 / min(id) AS v FROM b) SELECT CASE WHEN id = 3 THEN (TABLE m) END FROM a
WITH m AS MATERIALIZED (SELECT 1 / min(id) AS v FROM b) SELECT CASE WHEN id < 0 THEN (TABLE m) END FROM a
SELECT (SELECT id FROM b) FROM empty
-- Results that only look alike
SELECT p.n, q.n FROM (SELECT count(*) AS n FROM a) p, (SELECT count(*) AS n FROM b) q GROUP BY p.n, q.n
SELECT p.n FROM (SELECT row_number() OVER () AS n FROM c) p, (SELECT row_number() OVER () AS n FROM b) q ORDER BY q.n, p.n -- ordered
SELECT (SELECT y FROM a WHERE a.id = l.k) FROM large l GROUP BY (SELECT x FROM a WHERE a.id = l.k)
SELECT (SELECT y FROM a WHERE id = l.k) FROM large l GROUP BY (SELECT y FROM b WHERE id = l.k)
SELECT id, x > 0 AND (k, 6 / x) IN (SELECT k, y FROM a), x = 0 OR (y, 6 / x) NOT IN (SELECT y, x FROM b WHERE b.k = l.k) FROM large l

-- A guarded subquery of exactly one row, which no row evaluates
SELECT id FROM a WHERE id >= 0 OR (SELECT count(*)::integer + 1 FROM c WHERE c.id < 3 AND a.k IS NOT NULL) > k
SELECT id, (SELECT count(*) FROM b WHERE b.id >= a.id OR (SELECT count(*)::integer + 1 FROM c WHERE c.id = a.id) > b.k) FROM a
SELECT id FROM a WHERE id >= 0 OR (SELECT a.k + count(*)::integer FROM c) > k
SELECT l.id, (SELECT max(CASE WHEN r.id < l.k THEN (SELECT 6 / m.y FROM large m WHERE m.y + 1 = l.k + 1 ORDER BY 1 LIMIT 1) END) FROM c r) FROM large l

-- Guards in the condition of an outer join
SELECT l.id, r.id FROM a l LEFT JOIN b r ON l.id = r.id AND CASE WHEN l.id > random() THEN EXISTS (SELECT FROM c WHERE id = 1 / l.id) END
SELECT l.id, r.id FROM a l FULL JOIN b r ON l.id = r.id AND CASE WHEN r.id > 0 THEN EXISTS (SELECT FROM c WHERE id = 6 / l.id) END
SELECT l.id, r.id FROM a l RIGHT JOIN b r ON l.id = r.id AND (r.id = 0 OR EXISTS (SELECT FROM c WHERE id = 6 / l.id)) WHERE l.x IS NULL
SELECT l.id, r.id FROM a l FULL JOIN b r ON l.id = r.id AND (r.id = 0 OR EXISTS (SELECT FROM c WHERE id = 6 / l.id)) WHERE l.id < 5 AND r.x IS NULL
SELECT l.id, r.id FROM a l FULL JOIN b r ON l.id = r.id AND (r.id = 0 OR EXISTS (SELECT FROM c WHERE id = 6 / l.id)) WHERE r.id < 5 AND l.x IS NULL
SELECT l.k, r.k FROM (SELECT k, 1 / id AS unread FROM a) l FULL JOIN (SELECT k FROM large) r ON l.k = r.k AND (r.k = 0 OR (SELECT 6 / l.k) > 2)
SELECT l.id, r.id, s.id FROM a l LEFT JOIN b r ON l.id = r.id AND (r.id = 0 OR (SELECT 6 / l.id) > 1) FULL JOIN c s ON s.id = r.id AND (s.id = 0 OR (SELECT 6 / r.id) > 2)
SELECT l.id, r.id FROM a l LEFT JOIN LATERAL (SELECT id FROM b WHERE b.id = l.id LIMIT 1) r ON r.id = 0 OR (SELECT 6 / l.id) > 1
SELECT o.id, (SELECT count(r.id) FROM a l LEFT JOIN b r ON r.k = l.k AND (r.x = 1 OR (SELECT 6 / l.id) > 1) WHERE l.id = o.id) FROM c o WHERE o.id > 0
SELECT l.id, CASE WHEN r.id > 0 THEN (SELECT sum(6 / c.id) FROM c WHERE c.id = r.id) END FROM a l LEFT JOIN b r ON l.id = r.id AND (r.id = 0 OR (SELECT 6 / l.id) > 1)
WITH RECURSIVE t (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM t LEFT JOIN b r ON r.id = n AND (r.id = 0 OR (SELECT 6 / n) > 1) WHERE n < 5) TABLE t

-- Only an aggregate's argument reads a column of materialized outer rows
SELECT l.id, (SELECT max(CASE WHEN r.id < l.y THEN 6 / l.y END) FROM c r) FROM (SELECT * FROM c WHERE random() < 2) l

-- The guard of a per-row subquery reads only an enclosing query
SELECT l.id, (SELECT count(*) FROM c r WHERE (l.id = 0 AND r.k NOT IN (SELECT b.k + 1 FROM b WHERE b.id > r.id ORDER BY 1 LIMIT 2 OFFSET 2)) OR l.id > 7) FROM a l
SELECT l.id, (SELECT count(*) FROM c r WHERE l.id < 7 OR (SELECT max(n.k + 1) FROM (SELECT k FROM b WHERE b.id > r.id ORDER BY 1 OFFSET 2) n) < l.id - 7) FROM a l
SELECT l.id, (SELECT count(*) FROM c r WHERE (l.id < 7 AND (SELECT b.k + 1 FROM b WHERE b.id > r.id ORDER BY 1 LIMIT 1 OFFSET 2) > 0) IS TRUE) FROM a l

-- The subscripts of a null value are not evaluated
SELECT id, (CASE WHEN x <> 0 THEN ARRAY[id, k] END)[6 / x], (nullif(ARRAY[x, 1], '{0,1}'))[6 / x:2], (CASE WHEN x <> 0 THEN '{{1,2},{3,4}}'::int[] END)[1][6 / x] FROM large
SELECT id, (CASE WHEN x <> 0 THEN '[[1,2],[3,4]]'::jsonb END)[4 / x][3 / x], (CASE WHEN id < 0 THEN ARRAY[id] END)[6 / x] FROM large
SELECT make_interval(0, 0, 1, 2147483647, 0, 0, 1e308)

-- Guards of a comparison with an array's elements
SELECT count(id::text ~ ANY (CASE WHEN x = 0 THEN '{(}' ELSE '{1}'::text[] END)) FILTER (WHERE x <> 0), count('1' ~ ANY (CASE WHEN x = 0 THEN '{(}' ELSE '{1}'::text[] END)) FILTER (WHERE x <> 0) FROM large

-- Conditions on a view whose values are constant during its scan
SELECT id, (SELECT v.id FROM visible v WHERE v.id > a.id AND v.id < a.id + a.x ORDER BY v.y, v.id LIMIT 1), (SELECT count(*) FROM (SELECT FROM visible WHERE coalesce(z, 0) < a.x + 1 LIMIT 50) s) FROM a
SELECT id FROM visible WHERE id > (SELECT max(id) FROM a) AND (y IS NULL OR y <> (SELECT min(id) + 1 FROM b)) AND k IS DISTINCT FROM (SELECT id FROM empty)
SELECT (SELECT v.id FROM visible v WHERE v.id < 60 / a.id ORDER BY v.y, v.id LIMIT 1) FROM a
SELECT v::text, count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING), count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING) FROM unnest('{-infinity,1,2,infinity,NaN,NULL}'::float8[]) v ORDER BY v
SELECT v::text, count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING), count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING) FROM unnest('{-infinity,1,2,infinity,NaN,NULL}'::numeric[]) v ORDER BY v
SELECT v::text, count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING), count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING) FROM unnest('{-infinity,2020-01-01,infinity,NULL}'::timestamp[]) v ORDER BY v
SELECT v::text, count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING), count(*) OVER (ORDER BY v RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING) FROM unnest('{-infinity,1 day,infinity,NULL}'::interval[]) v ORDER BY v
SELECT replace(json_agg(v ORDER BY n)::text, chr(10), '|') FROM (VALUES (1, ARRAY[1]), (2, NULL), (3, ARRAY[2])) t (n, v)
