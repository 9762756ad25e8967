-- The table and views of the promise check. Workload.java and View.java describe the same schema.
CREATE FUNCTION fraud_score AS 'curio.FraudModel.computeScore';

CREATE TABLE checked_events (
  request_id BIGINT,
  event_bit BIGINT,
  product_id BIGINT,
  amount DECIMAL(12, 2),
  viewer_id BIGINT,
  ip STRING,
  user_agent STRING,
  arrival_time AS PROCTIME()
) WITH ('format' = 'json');

-- Each event of a request has its own power of two, so a count and a sum identify a set of events.
CREATE VIEW request_events AS
SELECT window_start, window_end, request_id, COUNT(*) AS event_count, SUM(event_bit) AS event_mask
FROM TABLE(TUMBLE(TABLE checked_events, DESCRIPTOR(arrival_time), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, request_id;

CREATE VIEW product_totals AS
SELECT window_start, window_end, product_id, COUNT(*) AS event_count, SUM(amount) AS revenue
FROM TABLE(TUMBLE(TABLE checked_events, DESCRIPTOR(arrival_time), INTERVAL '3' SECOND))
GROUP BY window_start, window_end, product_id;

CREATE VIEW ranked_products AS
SELECT window_start, window_end, product_id, event_count, row_num
FROM (
  SELECT *, ROW_NUMBER() OVER (
    PARTITION BY window_start, window_end ORDER BY event_count DESC, product_id) AS row_num
  FROM (
    SELECT window_start, window_end, product_id, COUNT(*) AS event_count
    FROM TABLE(TUMBLE(TABLE checked_events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
    GROUP BY window_start, window_end, product_id))
WHERE row_num <= 10;

-- Eight calls per event make a burst need workers at a rate whose record stays small.
CREATE VIEW risk_totals AS
SELECT window_start, window_end, COUNT(*) AS event_count,
  SUM(CAST(fraud_score(viewer_id, ip, user_agent, 0) + fraud_score(viewer_id, ip, user_agent, 1)
    + fraud_score(viewer_id, ip, user_agent, 2) + fraud_score(viewer_id, ip, user_agent, 3)
    + fraud_score(viewer_id, ip, user_agent, 4) + fraud_score(viewer_id, ip, user_agent, 5)
    + fraud_score(viewer_id, ip, user_agent, 6) + fraud_score(viewer_id, ip, user_agent, 7)
    AS BIGINT)) AS risk
FROM TABLE(TUMBLE(TABLE checked_events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end;

-- The nodes keep running state for these two, which every fault must preserve.
CREATE VIEW recent_viewers AS
SELECT window_start, window_end, product_id, COUNT(*) AS event_count,
  COUNT(DISTINCT viewer_id) AS viewer_count
FROM TABLE(HOP(TABLE checked_events, DESCRIPTOR(arrival_time), INTERVAL '1.5' SECOND, INTERVAL '9' SECOND))
GROUP BY window_start, window_end, product_id;

CREATE VIEW cumulative_viewers AS
SELECT window_start, window_end, product_id, COUNT(*) AS event_count,
  COUNT(DISTINCT viewer_id) AS viewer_count
FROM TABLE(CUMULATE(TABLE checked_events, DESCRIPTOR(arrival_time), INTERVAL '3' SECOND, INTERVAL '2' MINUTE))
GROUP BY window_start, window_end, product_id;
