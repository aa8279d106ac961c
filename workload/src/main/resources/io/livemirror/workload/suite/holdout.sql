-- status_by_week
SELECT date_trunc('week', viewed_at)::date, count(*) FILTER (WHERE status BETWEEN 300 AND 399),
       count(*) FILTER (WHERE status >= 400), sum(byte_count)
FROM page_view WHERE device IN ('phone', 'tablet') GROUP BY 1 ORDER BY 1;

-- size_classes
SELECT CASE WHEN byte_count < 10000 THEN 'small' WHEN byte_count < 100000 THEN 'medium' ELSE 'large' END,
       count(*), min(duration_ms), corr(byte_count, duration_ms)
FROM page_view GROUP BY 1 ORDER BY 1;

-- one_user_history
SELECT view_id, url, duration_ms FROM page_view WHERE user_id = 77 ORDER BY viewed_at DESC, view_id LIMIT 50;

-- slowest_titles
SELECT title, avg(duration_ms), count(*) FROM page_view WHERE viewed_at >= '2026-05-01'
GROUP BY 1 HAVING count(*) >= 20 ORDER BY 2 DESC, 1 LIMIT 15;

-- referrer_pairs
SELECT referrer, country, count(*) FROM page_view WHERE referrer LIKE 'http://%' AND status = 200
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- path_depths
SELECT length(url) - length(replace(url, '/', '')), count(*), avg(byte_count) FROM page_view
WHERE viewed_at < '2026-04-01' GROUP BY 1 ORDER BY 1;

-- item_numbers
SELECT substring(url FROM '/item/([0-9]+)')::integer % 10, count(*) FROM page_view WHERE url LIKE '%/item/%'
GROUP BY 1 ORDER BY 1;
-- DuckDB
SELECT regexp_extract(url, '/item/([0-9]+)', 1)::integer % 10, count(*) FROM page_view WHERE url LIKE '%/item/%'
GROUP BY 1 ORDER BY 1;

-- campaign_reach
SELECT properties ->> 'campaign', count(DISTINCT user_id) FROM page_view
WHERE device = 'desktop' AND (properties ->> 'scroll')::integer > 50 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- distinct_phrases
SELECT extract(month FROM viewed_at), count(DISTINCT search_phrase), count(DISTINCT user_agent) FROM page_view
WHERE search_phrase <> '' GROUP BY 1 ORDER BY 1;

-- landing_statuses
SELECT status, count(*) FROM (
    SELECT status, row_number() OVER (PARTITION BY session_id ORDER BY view_id) AS position
    FROM page_view WHERE viewed_at >= '2026-06-01') v
WHERE position = 1 GROUP BY 1 ORDER BY 1;

-- order_quartiles
SELECT quantity, percentile_cont(0.25) WITHIN GROUP (ORDER BY amount::float8),
       percentile_cont(0.75) WITHIN GROUP (ORDER BY amount::float8), count(*)
FROM purchase WHERE state <> 'cancelled' GROUP BY 1 ORDER BY 1;

-- repeat_buyers
SELECT least(purchase_count, 10), count(*), avg(day_count) FROM (
    SELECT count(*) AS purchase_count, max(purchased_at)::date - min(purchased_at)::date AS day_count
    FROM purchase GROUP BY user_id) u
GROUP BY 1 ORDER BY 1;

-- weekly_moving_revenue
SELECT purchased_on, sum(revenue) OVER (ORDER BY purchased_on ROWS 6 PRECEDING) FROM (
    SELECT purchased_at::date AS purchased_on, sum(amount * (1 - tax_rate)) AS revenue FROM purchase GROUP BY 1) d
ORDER BY 1;

-- return_rates
SELECT category, avg(CASE WHEN state = 'returned' THEN 1.0 ELSE 0.0 END), sum(amount - quantity * price)
FROM purchase JOIN product USING (product_id) WHERE price > 5 GROUP BY 1 ORDER BY 1;

-- best_sellers
SELECT category, product_id, units FROM (
    SELECT category, product_id, sum(quantity) AS units,
           rank() OVER (PARTITION BY category ORDER BY sum(quantity) DESC, product_id) AS unit_rank
    FROM purchase JOIN product USING (product_id) GROUP BY 1, 2) p
WHERE unit_rank <= 2 ORDER BY 1, 2;

-- largest_customers
SELECT email, full_name, sum(amount) FROM app_user JOIN purchase USING (user_id)
WHERE plan IN ('pro', 'enterprise') AND purchased_at >= '2026-03-01' GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 25;

-- same_day_conversions
SELECT device, count(*) FROM page_view v
WHERE search_phrase <> '' AND EXISTS (
    SELECT 1 FROM purchase p WHERE p.user_id = v.user_id AND p.purchased_at::date = v.viewed_at::date)
GROUP BY 1 ORDER BY 1;

-- lapsed_buyers
SELECT count(*) FROM (
    SELECT user_id FROM purchase WHERE purchased_at < '2026-03-01'
    EXCEPT SELECT user_id FROM page_view WHERE viewed_at >= '2026-06-01') u;

-- share_of_user_total
SELECT state, count(*) FROM (SELECT state, amount, sum(amount) OVER (PARTITION BY user_id) AS total FROM purchase) p
WHERE amount > 0.9 * total GROUP BY 1 ORDER BY 1;

-- reviews_naming_category
SELECT category, count(*), max(length(review)) FROM purchase JOIN product USING (product_id)
WHERE quantity > 2 AND position(category IN review) > 0 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
