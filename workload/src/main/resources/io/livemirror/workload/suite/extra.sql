-- bounce_rate
SELECT device, count(*), avg((view_count = 1)::integer)
FROM (SELECT session_id, device, count(*) AS view_count FROM page_view WHERE viewed_at < '2026-02-15' GROUP BY 1, 2) s
GROUP BY 1 ORDER BY 1;

-- weekly_retention
WITH activity AS (SELECT DISTINCT user_id, date_trunc('week', purchased_at)::date AS week FROM purchase),
cohort AS (SELECT user_id, min(week) AS first_week FROM activity GROUP BY 1)
SELECT first_week, week - first_week, count(*) FROM activity JOIN cohort USING (user_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- error_pages
SELECT title, count(*), count(DISTINCT country) FROM page_view WHERE status IN (404, 500, 503)
GROUP BY 1 HAVING count(*) > 5 ORDER BY 2 DESC, 1 LIMIT 20;

-- browser_versions
SELECT substring(user_agent FROM '\) (\w+/\d+)'), count(*), round(100.0 * count(*) / sum(count(*)) OVER (), 3)
FROM page_view WHERE user_agent NOT ILIKE '%bot%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- DuckDB
SELECT regexp_extract(user_agent, '\) (\w+/\d+)', 1), count(*), round(100.0 * count(*) / sum(count(*)) OVER (), 3)
FROM page_view WHERE user_agent NOT ILIKE '%bot%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- url_templates
SELECT regexp_replace(url, '\d+', 'N', 'g'), sum(byte_count) FROM page_view WHERE duration_ms > 10000
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- valid_emails
SELECT plan, count(*) FROM app_user WHERE email ~ '^[a-z]+\.[a-z0-9]+@[a-z]{3,7}\.[a-z]+$' GROUP BY 1 ORDER BY 1;
-- DuckDB
SELECT plan, count(*) FROM app_user WHERE regexp_matches(email, '^[a-z]+\.[a-z0-9]+@[a-z]{3,7}\.[a-z]+$') GROUP BY 1 ORDER BY 1;

-- internal_links
SELECT country, count(*) FROM page_view WHERE split_part(url, '/', 3) = split_part(referrer, '/', 3)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- phrase_in_title
SELECT count(*) FROM page_view WHERE length(search_phrase) > 0 AND strpos(lower(title), search_phrase) > 0;

-- experiment
SELECT properties ->> 'ab', count(*), stddev(duration_ms), count(*) FILTER (WHERE (properties -> 'tags' ->> 0) = 'nen')
FROM page_view WHERE device <> 'tv' GROUP BY 1 ORDER BY 1;

-- busiest_minutes
SELECT extract(epoch FROM date_trunc('minute', viewed_at)), sum(byte_count), max(duration_ms) FROM page_view
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- daily_latency
SELECT viewed_at::date, percentile_cont(0.95) WITHIN GROUP (ORDER BY byte_count / (duration_ms + 1.0::float8))
FROM page_view WHERE status = 200 GROUP BY 1 ORDER BY 1;

-- latest_purchase
SELECT state, count(*), sum(amount) FROM (
  SELECT DISTINCT ON (user_id) state, amount FROM purchase ORDER BY user_id, purchased_at DESC, purchase_id) p
GROUP BY 1 ORDER BY 1;

-- spending_deciles
SELECT decile, count(*), min(spent), sum(spent) FROM (
  SELECT sum(amount) AS spent, ntile(10) OVER (ORDER BY sum(amount)) AS decile FROM purchase GROUP BY user_id) u
GROUP BY 1 ORDER BY 1;

-- status_transitions
SELECT status, next_status, count(*) FROM (
  SELECT status, lead(status, 1, 0) OVER (PARTITION BY session_id ORDER BY view_id) AS next_status FROM page_view) v
GROUP BY 1, 2 ORDER BY 1, 2;

-- category_growth
SELECT category, month, revenue - lag(revenue) OVER (PARTITION BY category ORDER BY month) FROM (
  SELECT category, extract(month FROM purchased_at) AS month, sum(quantity * price) AS revenue
  FROM purchase JOIN product USING (product_id) WHERE state NOT IN ('returned', 'cancelled') GROUP BY 1, 2) m
ORDER BY 1, 2;

-- above_product_average
SELECT count(*), sum(amount) FROM purchase p
WHERE amount > (SELECT 2 * avg(amount) FROM purchase q WHERE q.product_id = p.product_id);

-- searching_buyers
SELECT city, count(*) FROM app_user
WHERE user_id IN (SELECT user_id FROM page_view WHERE search_phrase LIKE 's%' INTERSECT SELECT user_id FROM purchase WHERE quantity > 3)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- sales_cube
SELECT plan, state, extract(year FROM signed_up_on), count(*), sum(amount * tax_rate)
FROM purchase JOIN app_user USING (user_id) GROUP BY CUBE (1, 2, 3) ORDER BY 1, 2, 3;

-- product_reviews
SELECT name, count(review), avg(length(review)), mode() WITHIN GROUP (ORDER BY quantity)
FROM product LEFT JOIN purchase USING (product_id) GROUP BY product_id, name ORDER BY 2 DESC, 1 LIMIT 3;

-- device_combinations
SELECT devices, count(*) FROM (
  SELECT string_agg(DISTINCT device, ',' ORDER BY device) AS devices FROM page_view WHERE duration_ms > 1000 GROUP BY user_id) u
GROUP BY 1 ORDER BY 1;
