-- discounted_revenue
SELECT sum(revenue * discount_percent), count(*) FROM sale JOIN calendar USING (day_id)
WHERE year_number = 2023 AND discount_percent BETWEEN 10 AND 20 AND quantity < 10
-- department_by_year
SELECT department, year_number, sum(revenue), sum(revenue - cost) FROM sale JOIN item USING (item_id) JOIN calendar USING (day_id)
GROUP BY 1, 2 ORDER BY 1, 2
-- brands_in_region
SELECT brand, year_number, sum(revenue) FROM sale s, item i, store t, calendar d
WHERE s.item_id = i.item_id AND s.store_id = t.store_id AND s.day_id = d.day_id AND department = 'electronics' AND t.region = 'east'
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 100
-- region_flows
SELECT c.region, t.region, year_number, sum(revenue) FROM sale JOIN customer c USING (customer_id) JOIN store t USING (store_id)
JOIN calendar USING (day_id) WHERE c.region <> t.region AND year_number >= 2023 GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
-- five_dimensions
SELECT t.city, category, medium, sum(revenue - cost) AS profit FROM sale JOIN customer c USING (customer_id) JOIN store t USING (store_id)
JOIN item USING (item_id) JOIN promotion USING (promotion_id) JOIN calendar USING (day_id)
WHERE segment = 'student' AND department IN ('books', 'sports', 'toys') AND quarter_number = 3 GROUP BY 1, 2, 3 ORDER BY profit DESC, 1, 2, 3 LIMIT 50
-- top_customers
SELECT customer_id, name, city, sum(revenue) AS total, count(*) FROM sale JOIN customer USING (customer_id)
GROUP BY customer_id, name, city ORDER BY total DESC, 1 LIMIT 20
-- monthly_customers
SELECT year_number * 100 + month_number, count(DISTINCT customer_id), count(DISTINCT ticket_id), sum(revenue)
FROM sale JOIN calendar USING (day_id) GROUP BY 1 ORDER BY 1
-- hierarchy_rollup
SELECT coalesce(department, 'all'), coalesce(category, 'all'), coalesce(region, 'all'), sum(revenue), avg(quantity)
FROM sale JOIN item USING (item_id) JOIN store USING (store_id) GROUP BY ROLLUP (department, category, region) ORDER BY 4 DESC, 1, 2, 3 LIMIT 200
-- channel_cube
SELECT coalesce(channel, 'all'), coalesce(segment, 'all'), coalesce(weekday, 'all'), count(*), sum(revenue)
FROM sale JOIN customer USING (customer_id) JOIN calendar USING (day_id) WHERE year_number = 2025 GROUP BY CUBE (channel, segment, weekday) ORDER BY 1, 2, 3
-- weekday_pivot
SELECT name, sum(CASE WHEN weekday = 'MONDAY' THEN revenue ELSE 0 END), sum(CASE WHEN weekday = 'FRIDAY' THEN revenue ELSE 0 END),
sum(CASE WHEN weekday IN ('SATURDAY', 'SUNDAY') THEN revenue ELSE 0 END), count(*) FILTER (WHERE channel = 'web')
FROM sale JOIN calendar USING (day_id) JOIN store USING (store_id) GROUP BY name ORDER BY name
-- year_over_year
WITH yearly AS (SELECT customer_id, year_number, sum(revenue) AS total FROM sale JOIN calendar USING (day_id) GROUP BY 1, 2)
SELECT c.customer_id, name, earlier.total, later.total FROM yearly earlier JOIN yearly later USING (customer_id) JOIN customer c USING (customer_id)
WHERE earlier.year_number = 2024 AND later.year_number = 2025 AND later.total > 2 * earlier.total ORDER BY later.total DESC, 1 LIMIT 100
-- best_items_per_category
SELECT category, item_id, total FROM (SELECT category, item_id, sum(revenue) AS total, rank() OVER (PARTITION BY category ORDER BY sum(revenue) DESC) AS item_rank
FROM sale JOIN item USING (item_id) GROUP BY 1, 2) ranked WHERE item_rank <= 3 ORDER BY 1, 2
-- moving_average
SELECT region, week_number, avg(sum(revenue)) OVER (PARTITION BY region ORDER BY week_number ROWS 3 PRECEDING)
FROM sale JOIN calendar USING (day_id) JOIN store USING (store_id) GROUP BY 1, 2 ORDER BY 1, 2
-- refund_rate
SELECT department, count(*), count(refund_id), sum(amount) / sum(revenue) FROM sale JOIN item USING (item_id) LEFT JOIN refund USING (sale_id)
GROUP BY 1 ORDER BY 1
-- refund_delay
SELECT t.name, reason, count(*), avg(refunded.full_date - sold.full_date) FROM refund r JOIN sale s USING (sale_id) JOIN store t USING (store_id)
JOIN calendar sold ON sold.day_id = s.day_id JOIN calendar refunded ON refunded.day_id = r.day_id
WHERE refunded.year_number = 2024 AND refunded.month_number = 1 GROUP BY 1, 2 ORDER BY 1, 2
-- lapsed_customers
SELECT segment, count(*) FROM customer c
WHERE EXISTS (SELECT 1 FROM sale s JOIN calendar USING (day_id) WHERE s.customer_id = c.customer_id AND year_number = 2024)
AND NOT EXISTS (SELECT 1 FROM sale s JOIN calendar USING (day_id) WHERE s.customer_id = c.customer_id AND year_number = 2025) GROUP BY 1 ORDER BY 1
-- multichannel_customers
SELECT count(*) FROM (SELECT customer_id FROM sale WHERE channel = 'web' INTERSECT SELECT customer_id FROM sale WHERE channel = 'app'
EXCEPT SELECT customer_id FROM sale WHERE channel = 'phone') customers
-- basket_sizes
SELECT floor(total / 500) AS bucket, count(*), avg(unit_count) FROM (SELECT ticket_id, sum(revenue) AS total, sum(quantity) AS unit_count FROM sale GROUP BY 1) tickets
GROUP BY 1 ORDER BY 1 LIMIT 20
-- department_affinity
SELECT first_item.department, second_item.department, count(*) FROM sale a JOIN sale b ON a.ticket_id = b.ticket_id AND a.sale_id < b.sale_id
JOIN item first_item ON first_item.item_id = a.item_id JOIN item second_item ON second_item.item_id = b.item_id JOIN calendar d ON d.day_id = a.day_id
WHERE year_number = 2025 AND quarter_number = 4 GROUP BY 1, 2 ORDER BY 1, 2
-- above_item_average
SELECT brand, count(*), sum(revenue) FROM sale s JOIN item i USING (item_id)
WHERE department = 'garden' AND quantity > (SELECT 2 * avg(quantity) FROM sale other WHERE other.item_id = s.item_id) GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 25
-- promotion_lift
SELECT coalesce(medium, 'none'), channel, avg(quantity), stddev_samp(quantity), sum(revenue) FROM sale LEFT JOIN promotion USING (promotion_id)
GROUP BY 1, 2 ORDER BY 1, 2
-- stock_cover
WITH sold AS (SELECT item_id, sum(quantity) AS unit_count FROM sale JOIN calendar USING (day_id) WHERE year_number = 2025 GROUP BY 1),
stocked AS (SELECT item_id, avg(on_hand) AS level FROM stock JOIN calendar USING (day_id) WHERE year_number = 2025 GROUP BY 1)
SELECT coalesce(department, 'unknown'), count(*), count(unit_count), sum(level), sum(unit_count) FROM sold FULL JOIN stocked USING (item_id) LEFT JOIN item USING (item_id)
GROUP BY 1 ORDER BY 1
-- sales_at_low_stock
SELECT region, count(*), sum(revenue) FROM sale s JOIN calendar sold ON sold.day_id = s.day_id JOIN stock k ON k.item_id = s.item_id AND k.store_id = s.store_id
JOIN calendar counted ON counted.day_id = k.day_id AND counted.week_number = sold.week_number JOIN store t ON t.store_id = s.store_id
WHERE on_hand < 3 AND sold.year_number = 2023 GROUP BY 1 ORDER BY 1
-- net_by_month
SELECT year_number * 100 + month_number, sum(amount), count(*) FROM (SELECT day_id, revenue AS amount FROM sale UNION ALL SELECT day_id, -amount FROM refund) movements
JOIN calendar USING (day_id) GROUP BY 1 ORDER BY 1
-- cohort_retention
WITH cohort AS (SELECT customer_id, min(day_id) / 91 AS first_period FROM sale GROUP BY 1)
SELECT first_period, day_id / 91 - first_period, count(DISTINCT customer_id) FROM sale JOIN cohort USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2
-- DuckDB
WITH cohort AS (SELECT customer_id, min(day_id) // 91 AS first_period FROM sale GROUP BY 1)
SELECT first_period, day_id // 91 - first_period, count(DISTINCT customer_id) FROM sale JOIN cohort USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2
-- customer_deciles
SELECT decile, count(*), sum(total), max(last_day_id) FROM (SELECT sum(revenue) AS total, max(day_id) AS last_day_id,
ntile(10) OVER (ORDER BY sum(revenue), customer_id) AS decile FROM sale WHERE customer_id IS NOT NULL GROUP BY customer_id) customers GROUP BY 1 ORDER BY 1
-- days_between_visits
SELECT segment, avg(gap), max(gap) FROM (SELECT customer_id, day_id - lag(day_id) OVER (PARTITION BY customer_id ORDER BY day_id) AS gap
FROM (SELECT DISTINCT customer_id, day_id FROM sale WHERE channel = 'web') visits) gaps JOIN customer USING (customer_id) GROUP BY 1 ORDER BY 1
-- median_revenue
SELECT department, percentile_cont(0.5) WITHIN GROUP (ORDER BY revenue::float8), percentile_cont(0.95) WITHIN GROUP (ORDER BY revenue::float8)
FROM sale JOIN item USING (item_id) JOIN calendar USING (day_id) WHERE year_number = 2024 GROUP BY 1 ORDER BY 1
-- demographic_bands
SELECT count(*), avg(quantity), sum(revenue) FROM sale JOIN customer USING (customer_id) JOIN item USING (item_id)
WHERE (segment = 'family' AND birth_year BETWEEN 1970 AND 1990 AND department = 'toys' AND quantity >= 2)
OR (segment = 'business' AND income > 120000 AND department = 'electronics' AND revenue > 100)
OR (segment = 'student' AND income IS NULL AND department = 'books')
-- largest_sales
SELECT sale_id, c.name, i.name, t.name, revenue FROM sale JOIN customer c USING (customer_id) JOIN item i USING (item_id) JOIN store t USING (store_id)
WHERE i.name LIKE '%ble %' AND c.region = 'south' ORDER BY revenue DESC, sale_id LIMIT 100
