CREATE VIEW share_0 AS
SELECT window_start, product_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 0
GROUP BY window_start, window_end, product_id;

CREATE VIEW share_1 AS
SELECT window_start, seller_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 1
GROUP BY window_start, window_end, seller_id;

CREATE VIEW share_2 AS
SELECT window_start, show_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 2
GROUP BY window_start, window_end, show_id;

CREATE VIEW share_3 AS
SELECT window_start, country, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 3
GROUP BY window_start, window_end, country;

CREATE VIEW share_4 AS
SELECT window_start, product_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 4
GROUP BY window_start, window_end, product_id;

CREATE VIEW share_5 AS
SELECT window_start, seller_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 5
GROUP BY window_start, window_end, seller_id;

CREATE VIEW share_6 AS
SELECT window_start, show_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 6
GROUP BY window_start, window_end, show_id;

CREATE VIEW share_7 AS
SELECT window_start, country, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 7
GROUP BY window_start, window_end, country;

CREATE VIEW share_8 AS
SELECT window_start, product_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 8
GROUP BY window_start, window_end, product_id;

CREATE VIEW share_9 AS
SELECT window_start, seller_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 9
GROUP BY window_start, window_end, seller_id;

CREATE VIEW share_10 AS
SELECT window_start, show_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 10
GROUP BY window_start, window_end, show_id;

CREATE VIEW share_11 AS
SELECT window_start, country, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 11
GROUP BY window_start, window_end, country;

CREATE VIEW share_12 AS
SELECT window_start, product_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 12
GROUP BY window_start, window_end, product_id;

CREATE VIEW share_13 AS
SELECT window_start, seller_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 13
GROUP BY window_start, window_end, seller_id;

CREATE VIEW share_14 AS
SELECT window_start, show_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 14
GROUP BY window_start, window_end, show_id;

CREATE VIEW share_15 AS
SELECT window_start, country, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 15
GROUP BY window_start, window_end, country;

CREATE VIEW share_16 AS
SELECT window_start, product_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
WHERE MOD(viewer_id, 17) = 16
GROUP BY window_start, window_end, product_id;
