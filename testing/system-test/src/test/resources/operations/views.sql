-- One view of each kind. Each counts the events of its windows in the column event_count.
CREATE TABLE events (
  id BIGINT,
  event_time TIMESTAMP(3),
  arrival_time AS PROCTIME(),
  WATERMARK FOR event_time AS event_time - INTERVAL '3' SECOND
) WITH ('scan.watermark.idle-timeout' = '1h');

CREATE MATERIALIZED VIEW arrival_updating AS SELECT COUNT(*) AS event_count FROM events;

CREATE MATERIALIZED VIEW arrival_rows AS SELECT id, 1 AS event_count FROM events;

CREATE VIEW arrival_tumble AS
SELECT window_start, window_end, window_time, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, window_time;

CREATE VIEW arrival_hop AS
SELECT window_start, window_end, window_time, COUNT(*) AS event_count
FROM TABLE(HOP(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
GROUP BY window_start, window_end, window_time;

CREATE VIEW arrival_cumulate AS
SELECT window_start, window_end, window_time, COUNT(*) AS event_count
FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
GROUP BY window_start, window_end, window_time;

CREATE VIEW arrival_derived_tumble AS
SELECT window_start, window_end, window_time, SUM(event_count) AS event_count
FROM TABLE(TUMBLE(TABLE arrival_tumble, DESCRIPTOR(window_time), INTERVAL '2' SECOND))
GROUP BY window_start, window_end, window_time;

CREATE VIEW arrival_derived_hop AS
SELECT window_start, window_end, window_time, SUM(event_count) AS event_count
FROM TABLE(HOP(TABLE arrival_tumble, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
GROUP BY window_start, window_end, window_time;

CREATE VIEW arrival_derived_cumulate AS
SELECT window_start, window_end, window_time, SUM(event_count) AS event_count
FROM TABLE(CUMULATE(TABLE arrival_tumble, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
GROUP BY window_start, window_end, window_time;

CREATE VIEW arrival_join AS
SELECT a.window_start, a.window_end, LEAST(a.event_count, b.event_count) AS event_count
FROM arrival_hop AS a
JOIN arrival_derived_hop AS b ON a.window_start = b.window_start AND a.window_end = b.window_end;

CREATE VIEW event_tumble AS
SELECT window_start, window_end, window_time, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, window_time;

CREATE VIEW event_hop AS
SELECT window_start, window_end, window_time, COUNT(*) AS event_count
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
GROUP BY window_start, window_end, window_time;

CREATE VIEW event_cumulate AS
SELECT window_start, window_end, window_time, COUNT(*) AS event_count
FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
GROUP BY window_start, window_end, window_time;

CREATE VIEW event_derived_tumble AS
SELECT window_start, window_end, window_time, SUM(event_count) AS event_count
FROM TABLE(TUMBLE(TABLE event_tumble, DESCRIPTOR(window_time), INTERVAL '2' SECOND))
GROUP BY window_start, window_end, window_time;

CREATE VIEW event_derived_hop AS
SELECT window_start, window_end, window_time, SUM(event_count) AS event_count
FROM TABLE(HOP(TABLE event_tumble, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
GROUP BY window_start, window_end, window_time;

CREATE VIEW event_derived_cumulate AS
SELECT window_start, window_end, window_time, SUM(event_count) AS event_count
FROM TABLE(CUMULATE(TABLE event_tumble, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
GROUP BY window_start, window_end, window_time;

CREATE VIEW event_join AS
SELECT a.window_start, a.window_end, LEAST(a.event_count, b.event_count) AS event_count
FROM event_hop AS a
JOIN event_derived_hop AS b ON a.window_start = b.window_start AND a.window_end = b.window_end;
