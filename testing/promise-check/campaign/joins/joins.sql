-- expected_results.py computes the same views.
CREATE TABLE items (item STRING, category STRING, revision BIGINT, PRIMARY KEY (item) NOT ENFORCED);

CREATE TABLE sales (
  request_id BIGINT,
  item STRING,
  sale_millis BIGINT,
  sale_time AS TO_TIMESTAMP_LTZ(sale_millis, 3),
  arrival_time AS PROCTIME(),
  WATERMARK FOR sale_time AS sale_time - INTERVAL '2' SECOND
);

-- Each change has its own revision, so a row names the version that it has joined.
CREATE VIEW joined_sales AS
SELECT s.arrival_time, s.sale_time, s.request_id, s.item, i.category, i.revision
FROM sales AS s
LEFT JOIN items FOR SYSTEM_TIME AS OF s.arrival_time AS i ON s.item = i.item;

CREATE MATERIALIZED VIEW sale_rows AS SELECT request_id, item, revision FROM joined_sales;

CREATE VIEW recent_categories AS
SELECT window_start, window_end, i.category, COUNT(*) AS sale_count, SUM(i.revision) AS revision_sum
FROM TABLE(HOP(TABLE sales, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '4' SECOND)) AS s
JOIN items FOR SYSTEM_TIME AS OF s.arrival_time AS i ON s.item = i.item
GROUP BY window_start, window_end, i.category;

CREATE VIEW item_sales AS
SELECT g.item, g.sale_count, i.revision
FROM (
  SELECT window_start, window_end, window_time, item, COUNT(*) AS sale_count
  FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
  GROUP BY window_start, window_end, window_time, item) AS g
LEFT JOIN items FOR SYSTEM_TIME AS OF g.window_time AS i ON g.item = i.item;

CREATE VIEW category_shares AS
SELECT c.category, c.sale_count, t.total
FROM recent_categories AS c
JOIN (
  SELECT window_start, window_end, SUM(sale_count) AS total
  FROM recent_categories GROUP BY window_start, window_end) AS t
ON c.window_start = t.window_start AND c.window_end = t.window_end;

CREATE VIEW timed_requests AS
SELECT request_id, COUNT(*) AS sale_count, SUM(revision) AS revision_sum
FROM TABLE(TUMBLE(TABLE joined_sales, DESCRIPTOR(sale_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, request_id;

CREATE VIEW timed_categories AS
SELECT category, COUNT(*) AS sale_count, SUM(revision) AS revision_sum
FROM TABLE(HOP(TABLE joined_sales, DESCRIPTOR(sale_time), INTERVAL '1' SECOND, INTERVAL '4' SECOND))
GROUP BY window_start, window_end, category;
