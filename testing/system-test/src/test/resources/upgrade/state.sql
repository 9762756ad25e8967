-- Every kind of stored state. Of the column total, a view named max_* has all events in its greatest value,
-- and one named sum_* in its sum.
CREATE TABLE products (product_id BIGINT, weight BIGINT, PRIMARY KEY (product_id) NOT ENFORCED);

CREATE TABLE sales (
  id BIGINT,
  product_id BIGINT,
  sale_time TIMESTAMP(3),
  arrival_time AS PROCTIME(),
  WATERMARK FOR sale_time AS sale_time - INTERVAL '10' SECOND
) WITH ('scan.watermark.idle-timeout' = '365d');

CREATE TABLE visits (id BIGINT, arrival_time AS PROCTIME());

CREATE VIEW sum_minute AS
SELECT window_start, window_end, window_time, COUNT(*) AS total
FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(sale_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, window_time;

CREATE VIEW max_distinct AS
SELECT window_start, window_end, COUNT(DISTINCT id) AS total, APPROX_COUNT_DISTINCT(id) AS estimate
FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(sale_time), INTERVAL '1' HOUR))
GROUP BY window_start, window_end;

CREATE VIEW max_hop AS
SELECT window_start, window_end, COUNT(*) AS total, MAX(id) AS last_id
FROM TABLE(HOP(TABLE sales, DESCRIPTOR(sale_time), INTERVAL '1' MINUTE, INTERVAL '10' MINUTE))
GROUP BY window_start, window_end;

CREATE VIEW max_top_k AS
SELECT window_start, window_end, total FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY total DESC) AS row_num
  FROM (
    SELECT window_start, window_end, id >= 0 AS is_valid, COUNT(*) AS total
    FROM TABLE(CUMULATE(TABLE sales, DESCRIPTOR(sale_time), INTERVAL '1' MINUTE, INTERVAL '10' MINUTE))
    GROUP BY window_start, window_end, id >= 0))
WHERE row_num = 1;

CREATE VIEW max_derived AS
SELECT window_start, window_end, SUM(total) AS total
FROM TABLE(HOP(TABLE sum_minute, DESCRIPTOR(window_time), INTERVAL '1' MINUTE, INTERVAL '10' MINUTE))
GROUP BY window_start, window_end;

CREATE VIEW max_join AS
SELECT a.window_start, a.window_end, LEAST(a.total, b.total) AS total
FROM max_hop AS a JOIN max_derived AS b ON a.window_start = b.window_start AND a.window_end = b.window_end;

CREATE VIEW max_deduplicated AS
SELECT window_start, window_end, COUNT(*) AS total
FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, id ORDER BY sale_time) AS row_num
  FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(sale_time), INTERVAL '1' HOUR)))
WHERE row_num = 1
GROUP BY window_start, window_end;

CREATE VIEW sum_cumulate AS
SELECT window_start, window_end, CASE WHEN MOD(SECOND(window_end), 20) = 0 THEN COUNT(*) ELSE 0 END AS total
FROM TABLE(CUMULATE(TABLE sales, DESCRIPTOR(arrival_time), INTERVAL '2' SECOND, INTERVAL '20' SECOND))
WHERE id >= 0
GROUP BY window_start, window_end;

CREATE VIEW sum_joined_events AS
SELECT window_start, window_end, SUM(p.weight) AS total
FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND)) AS s
JOIN products FOR SYSTEM_TIME AS OF s.arrival_time AS p ON s.product_id = p.product_id
GROUP BY window_start, window_end;

CREATE VIEW sum_joined_groups AS
SELECT s.window_start, s.window_end, s.sale_count * p.weight AS total
FROM (
  SELECT window_start, window_end, window_time, product_id, COUNT(*) AS sale_count
  FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
  GROUP BY window_start, window_end, window_time, product_id) AS s
JOIN products FOR SYSTEM_TIME AS OF s.window_time AS p ON s.product_id = p.product_id;

CREATE MATERIALIZED VIEW sum_rows AS SELECT id, 1 AS total FROM sales WHERE id >= 0;

CREATE MATERIALIZED VIEW max_visits AS SELECT COUNT(*) AS total FROM visits;

CREATE MATERIALIZED VIEW sum_first_visits AS
SELECT id, 1 AS total FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY arrival_time) AS row_num FROM visits)
WHERE row_num = 1;
