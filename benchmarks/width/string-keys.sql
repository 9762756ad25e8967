CREATE VIEW by_session AS
SELECT window_start, session_id, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, session_id;

CREATE VIEW by_show_country_type AS
SELECT window_start, show_id, country, event_type, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, show_id, country, event_type;
