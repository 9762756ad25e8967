CREATE VIEW by_network AS
SELECT window_start, REGEXP_REPLACE(ip, '[.][0-9]+[.][0-9]+$', '') AS network, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, REGEXP_REPLACE(ip, '[.][0-9]+[.][0-9]+$', '');

CREATE VIEW by_browser AS
SELECT window_start, REGEXP_EXTRACT(user_agent, '(Chrome|Firefox)/[0-9]+') AS browser, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, REGEXP_EXTRACT(user_agent, '(Chrome|Firefox)/[0-9]+');
