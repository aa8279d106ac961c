-- filtered_totals
SELECT count(*), sum(byte_count), avg(duration_ms) FROM page_view WHERE status <> 200 AND device = 'phone';

-- small_groups
SELECT country, device, count(*), avg(duration_ms), max(byte_count) FROM page_view GROUP BY 1, 2 ORDER BY 1, 2;

-- top_users
SELECT user_id, count(*), sum(byte_count) FROM page_view GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- top_urls
SELECT url, count(*) FROM page_view GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- top_sessions
SELECT session_id, count(*), sum(duration_ms) FROM page_view GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10;

-- user_phrases
SELECT user_id, search_phrase, count(*) FROM page_view GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- unique_groups
SELECT user_id, byte_count, count(*), avg(duration_ms) FROM page_view GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- phrase_extremes
SELECT search_phrase, min(url), max(title), count(*) FROM page_view WHERE search_phrase <> ''
GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 10;

-- session_histogram
SELECT view_count, count(*) FROM (SELECT count(*) AS view_count FROM page_view GROUP BY session_id) s GROUP BY 1 ORDER BY 1;

-- distinct_users
SELECT count(DISTINCT user_id) FROM page_view;

-- distinct_urls
SELECT count(DISTINCT url) FROM page_view;

-- distinct_by_country
SELECT country, count(DISTINCT user_id) FROM page_view GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- several_distincts
SELECT device, count(*), count(DISTINCT user_id), count(DISTINCT session_id), avg(duration_ms)
FROM page_view GROUP BY 1 ORDER BY 1;

-- percentiles
SELECT country, percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms),
  percentile_cont(0.99) WITHIN GROUP (ORDER BY duration_ms)
FROM page_view GROUP BY 1 ORDER BY 1;

-- median_amount
SELECT state, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM purchase GROUP BY 1 ORDER BY 1;

-- like
SELECT count(*) FROM page_view WHERE url LIKE '%/item/12%';

-- like_several
SELECT state, count(*) FROM purchase WHERE review LIKE '%nen%siry%' AND review NOT LIKE '%rost.' GROUP BY 1 ORDER BY 1;

-- ilike
SELECT device, count(*) FROM page_view WHERE title ILIKE '%LUBLE%' GROUP BY 1 ORDER BY 1;

-- regex_filter
SELECT count(*) FROM page_view WHERE url ~ '/item/[0-9]{3,5}\?utm_source=(nen|siry|rost)';
-- DuckDB
SELECT count(*) FROM page_view WHERE regexp_matches(url, '/item/[0-9]{3,5}\?utm_source=(nen|siry|rost)');

-- regex_classes
SELECT count(*) FROM purchase WHERE review ~* '[bp][a-z]+ble [a-z]*(ry|st) [kg]';
-- DuckDB
SELECT count(*) FROM purchase WHERE regexp_matches(review, '[bp][a-z]+ble [a-z]*(ry|st) [kg]', 'i');

-- regex_replace
SELECT regexp_replace(referrer, '^https?://(?:www\.)?([^/]+)/.*$', '\1'), count(*), avg(length(referrer))
FROM page_view WHERE referrer IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25;

-- regex_extract
SELECT substring(url FROM 'utm_source=([a-z]+)'), count(*) FROM page_view WHERE url LIKE '%utm%source%'
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- DuckDB
SELECT regexp_extract(url, 'utm_source=([a-z]+)', 1), count(*) FROM page_view WHERE url LIKE '%utm%source%'
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- split_host
SELECT split_part(url, '/', 3), count(*), avg(length(title)) FROM page_view GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- text_functions
SELECT upper(left(title, 3)) || '-' || device, count(*), max(strpos(url, '?')), sum(length(replace(title, ' ', '')))
FROM page_view GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- word_counts
SELECT word, count(*) FROM (SELECT unnest(string_to_array(lower(review), ' ')) AS word FROM purchase WHERE state = 'returned') w
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- json_group
SELECT properties ->> 'campaign', count(*), avg((properties ->> 'scroll')::integer) FROM page_view
WHERE (properties ->> 'campaign') IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- json_nested
SELECT device, count(*) FROM page_view WHERE (properties -> 'screen' ->> 'width')::integer > 1000 GROUP BY 1 ORDER BY 1;

-- daily_users
SELECT date_trunc('day', viewed_at)::date, count(*), count(DISTINCT user_id) FROM page_view GROUP BY 1 ORDER BY 1;

-- hour_of_week
SELECT extract(dow FROM viewed_at), extract(hour FROM viewed_at), count(*) FILTER (WHERE status >= 400), avg(duration_ms)
FROM page_view GROUP BY 1, 2 ORDER BY 1, 2;

-- monthly_revenue
SELECT to_char(purchased_at, 'YYYY-MM'), sum(amount), avg(amount), max(amount) FROM purchase GROUP BY 1 ORDER BY 1;
-- DuckDB
SELECT strftime(purchased_at, '%Y-%m'), sum(amount), avg(amount), max(amount) FROM purchase GROUP BY 1 ORDER BY 1;

-- numeric_arithmetic
SELECT state, sum(round(amount * (1 + tax_rate), 2)), sum(CASE WHEN amount > 100 THEN amount ELSE 0 END)
FROM purchase WHERE amount BETWEEN 2 AND 5000 GROUP BY 1 ORDER BY 1;

-- rollup
SELECT country, device, status, count(*), sum(byte_count) FROM page_view GROUP BY ROLLUP (country, device, status)
ORDER BY 4 DESC, 1, 2, 3 LIMIT 50;

-- top_rows
SELECT view_id, url, title FROM page_view WHERE search_phrase <> '' ORDER BY title DESC, view_id LIMIT 20;

-- deep_page
SELECT view_id, byte_count FROM page_view ORDER BY byte_count DESC, view_id LIMIT 10 OFFSET 200000;

-- top_per_group
SELECT country, view_id, byte_count FROM (
  SELECT country, view_id, byte_count, row_number() OVER (PARTITION BY country ORDER BY byte_count DESC, view_id) AS row_rank
  FROM page_view) v
WHERE row_rank <= 3 ORDER BY 1, 2;

-- session_gaps
SELECT count(*) FROM (
  SELECT viewed_at - lag(viewed_at) OVER (PARTITION BY user_id ORDER BY viewed_at) AS gap FROM page_view) v
WHERE gap > interval '30 minutes';

-- running_total
SELECT count(*), max(total) FROM (
  SELECT sum(amount) OVER (PARTITION BY user_id ORDER BY purchase_id) AS total FROM purchase) p
WHERE total > 1000;

-- moving_average
SELECT max(average), min(average) FROM (
  SELECT avg(quantity) OVER (PARTITION BY product_id ORDER BY purchase_id ROWS 20 PRECEDING) AS average FROM purchase) p;

-- category_revenue
SELECT category, plan, count(*), sum(amount) FROM purchase JOIN product USING (product_id) JOIN app_user USING (user_id)
GROUP BY 1, 2 ORDER BY 4 DESC LIMIT 20;

-- views_by_domain
SELECT split_part(email, '@', 2), count(*), avg(duration_ms) FROM page_view JOIN app_user USING (user_id)
WHERE signed_up_on >= DATE '2024-01-01' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- users_without_purchase
SELECT plan, count(*) FROM app_user u
WHERE NOT EXISTS (SELECT 1 FROM purchase p WHERE p.user_id = u.user_id AND state = 'delivered') GROUP BY 1 ORDER BY 1;

-- joined_aggregates
SELECT least(view_count, 20), count(*), sum(spent)
FROM (SELECT user_id, count(*) AS view_count FROM page_view GROUP BY 1) v
JOIN (SELECT user_id, sum(amount) AS spent FROM purchase GROUP BY 1) p USING (user_id) GROUP BY 1 ORDER BY 1;
