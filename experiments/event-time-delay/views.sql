CREATE TABLE products (product_id BIGINT, category BIGINT, PRIMARY KEY (product_id) NOT ENFORCED);

CREATE TABLE clicks (
  product_id BIGINT,
  millis BIGINT,
  arrival_time AS PROCTIME(),
  click_time AS TO_TIMESTAMP_LTZ(millis, 3),
  WATERMARK FOR click_time AS click_time - INTERVAL '1' SECOND
) WITH ('delivery' = 'at-least-once', 'scan.watermark.idle-timeout' = '2s');

CREATE VIEW by_arrival AS
SELECT window_start, window_end, MOD(product_id, 10) AS category, COUNT(*) AS click_count
FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, MOD(product_id, 10);

CREATE VIEW by_event AS
SELECT window_start, window_end, MOD(product_id, 10) AS category, COUNT(*) AS click_count
FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(click_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, MOD(product_id, 10);

CREATE VIEW by_event_joined AS
SELECT window_start, window_end, p.category, COUNT(*) AS click_count
FROM TABLE(TUMBLE(TABLE clicks, DESCRIPTOR(click_time), INTERVAL '1' SECOND)) AS c
JOIN products FOR SYSTEM_TIME AS OF c.arrival_time AS p ON c.product_id = p.product_id
GROUP BY window_start, window_end, p.category;
