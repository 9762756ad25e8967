CREATE VIEW top_per_country AS
SELECT window_start, country, product_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, country, product_id
QUALIFY ROW_NUMBER() OVER (
  PARTITION BY window_start, window_end, country ORDER BY COUNT(*) DESC) <= 10;
