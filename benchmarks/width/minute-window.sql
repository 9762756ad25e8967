CREATE VIEW products_per_minute AS
SELECT window_start, product_id, COUNT(*) AS event_count, SUM(amount) AS revenue
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, product_id;
