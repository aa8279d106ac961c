SELECT count(*), sum({integer0}), avg({integer1}), max({integer2}) FROM {table0} WHERE {integer0} <> 1 AND {integer1} IS NOT NULL
SELECT {integer0}, count(*), sum({integer1}), min({integer2}) FROM {table0} GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 10
SELECT {integer1}, {integer2}, count(*), avg({integer0}) FROM {table0} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10
SELECT {text0}, count(*), avg({integer0}) FROM {table0} WHERE {integer1} % 2 = 0 GROUP BY 1 HAVING count(*) > 1 ORDER BY 3 DESC, 1 LIMIT 100
SELECT {text1}, {text2}, {integer0} % 7, count(*), max({text0}) FROM {table0} WHERE {text1} <> '' GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2 LIMIT 100
SELECT left({text0}, 1), count(DISTINCT {integer0}), count(DISTINCT {text3}) FROM {table0} GROUP BY 1 ORDER BY 1
SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM {table0} GROUP BY {uuid0}) g
SELECT CASE WHEN {integer0} % 3 = 0 THEN 'a' WHEN {integer1} < 9 THEN 'b' ELSE 'c' END, count(*) FILTER (WHERE {integer2} % 5 IN (1, 2) OR {integer0} > {integer1}), sum({integer1}::float8) FROM {table0} GROUP BY 1 ORDER BY 1
SELECT {integer0} % 9000, sum({numeric0} * (1 - {numeric1})), avg({numeric1}), sum(CASE WHEN {numeric0} > 9 THEN {numeric0} ELSE 0 END) / count(*) FROM {table0} GROUP BY 1 ORDER BY 2 DESC, 3 LIMIT 100
SELECT date_trunc('week', {time0})::date, extract(month FROM {time0}), count(*), max({time1}) FROM {table0} WHERE {time0} >= '2000-01-01' GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 100
SELECT count(*), sum(length(replace({text0}, ' ', ''))), max(upper(split_part({text0}, '/', 1))) FROM {table0} WHERE {text0} LIKE '%e%' OR {text1} IN ('a', 'b')
SELECT count(substring({text2} FROM '[a-f]([0-9a-z]+)')) FROM {table0} WHERE {text2} NOT LIKE 'a%' AND {integer0} % 4 = 0
SELECT count(*) FROM {table0} WHERE {json0} ->> 'id' IS NULL
SELECT {integer0} % 9, percentile_cont(0.5) WITHIN GROUP (ORDER BY {integer1}) FROM {table0} GROUP BY 1 ORDER BY 1
SELECT d.label, count(*), sum(f.{integer2}) FROM {table0} f JOIN (SELECT {integer1} AS id, max({text0}) AS label FROM {table0} WHERE {integer0} % 50 = 0 GROUP BY 1 LIMIT 5000) d ON f.{integer1} = d.id GROUP BY 1 ORDER BY 1 LIMIT 100
SELECT count(*), max(f.{text1}), sum(d.total) FROM {table0} f JOIN (SELECT {integer0} AS id, sum({integer1}) AS total FROM {table0} WHERE {integer2} % 3 = 0 GROUP BY 1, {integer1} % 2) d ON f.{integer0} = d.id
SELECT count(*), count(d.id) FROM {table0} f LEFT JOIN (SELECT DISTINCT {integer2} AS id, {integer0} % 3 AS part FROM {table0} WHERE {integer1} % 4 = 0) d ON f.{integer2} = d.id AND f.{integer1} % 3 = d.part
SELECT count(*) FROM {table0} f WHERE {integer0} IN (SELECT {integer1} FROM {table0} WHERE {integer2} % 2 = 0)
SELECT count(*), max(total) FROM (SELECT rank() OVER w AS position, sum({integer2}) OVER w AS total FROM {table0} WHERE {integer0} % 2 = 0 WINDOW w AS (PARTITION BY {integer1} ORDER BY {integer0})) r WHERE position < 9
SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY {text1} ORDER BY {integer0} DESC) AS position FROM {table0} WHERE {integer0} % 2 = 0) r WHERE position = 1
