-- Applied after curio.sql.
CREATE VIEW purchases AS
SELECT arrival_time, event_id, viewer_id, seller_id, product_id, ip, amount FROM events WHERE event_type = 'purchase';

CREATE VIEW seller_totals AS
SELECT window_start, window_end, seller_id, COUNT(*) AS order_count, SUM(amount) AS revenue, COUNT(DISTINCT viewer_id) AS buyer_count
FROM TABLE(CUMULATE(TABLE purchases, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
GROUP BY window_start, window_end, seller_id;

CREATE VIEW show_audience AS
SELECT window_start, window_end, show_id, APPROX_COUNT_DISTINCT(viewer_id) AS viewer_count, APPROX_PERCENTILE(dwell_ms, 0.95) AS p95_dwell_ms
FROM TABLE(HOP(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, show_id;

CREATE VIEW bestsellers AS
SELECT window_start, window_end, product_id, event_count, row_num
FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY event_count DESC, product_id) AS row_num
  FROM (
    SELECT window_start, window_end, product_id, COUNT(*) AS event_count
    FROM TABLE(HOP(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '5' MINUTE))
    GROUP BY window_start, window_end, product_id))
WHERE row_num <= 100;

CREATE VIEW shared_addresses AS
SELECT window_start, window_end, ip, COUNT(DISTINCT viewer_id) AS buyer_count, MAX(amount) AS largest_amount
FROM TABLE(HOP(TABLE purchases, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTE))
GROUP BY window_start, window_end, ip
HAVING COUNT(DISTINCT viewer_id) >= 5;
