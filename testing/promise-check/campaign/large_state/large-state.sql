-- The tables and views of the large-state workload. workload.py describes the same schema.
CREATE TABLE wide_input (item BIGINT, amount BIGINT, width INT, arrival_time AS PROCTIME());
CREATE TABLE large_input (item BIGINT, amount BIGINT, width INT, arrival_time AS PROCTIME());
CREATE TABLE trial_input (item BIGINT, amount BIGINT, width INT, arrival_time AS PROCTIME());

-- Long keys in a long window, which a fault interrupts between its panes.
CREATE VIEW wide_totals AS
SELECT window_start, window_end, RPAD(CAST(item AS STRING), 8000, 'x') AS id,
  COUNT(*) AS event_count, SUM(amount) AS total
FROM TABLE(TUMBLE(TABLE wide_input, DESCRIPTOR(arrival_time), INTERVAL '20' SECOND))
GROUP BY window_start, window_end, RPAD(CAST(item AS STRING), 8000, 'x');

-- Each row has 384 incompressible bytes, so a full result needs several chunks.
CREATE VIEW large_top AS
SELECT window_start, window_end, id, event_count, total, row_num,
  CONCAT(
    SHA256(CONCAT('0:', CAST(total AS STRING))), SHA256(CONCAT('1:', CAST(total AS STRING))),
    SHA256(CONCAT('2:', CAST(total AS STRING))), SHA256(CONCAT('3:', CAST(total AS STRING))),
    SHA256(CONCAT('4:', CAST(total AS STRING))), SHA256(CONCAT('5:', CAST(total AS STRING))),
    SHA256(CONCAT('6:', CAST(total AS STRING))), SHA256(CONCAT('7:', CAST(total AS STRING))),
    SHA256(CONCAT('8:', CAST(total AS STRING))), SHA256(CONCAT('9:', CAST(total AS STRING))),
    SHA256(CONCAT('10:', CAST(total AS STRING))), SHA256(CONCAT('11:', CAST(total AS STRING)))
  ) AS payload
FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY total DESC) AS row_num
  FROM (
    SELECT window_start, window_end, item AS id, COUNT(*) AS event_count, SUM(amount) AS total
    FROM TABLE(TUMBLE(TABLE large_input, DESCRIPTOR(arrival_time), INTERVAL '5' SECOND))
    GROUP BY window_start, window_end, item))
WHERE row_num <= 12000;

-- Each event sets the length of its key, so one small request can exceed the memory limit.
CREATE VIEW trial_top AS
SELECT window_start, window_end, part, id, event_count, total, row_num
FROM (
  SELECT *, ROW_NUMBER() OVER (
    PARTITION BY window_start, window_end, part ORDER BY total DESC) AS row_num
  FROM (
    SELECT window_start, window_end, MOD(item, 10) AS part,
      LEFT(RPAD(CAST(item AS STRING), width, 'x'), 20000) AS id,
      COUNT(*) AS event_count, SUM(amount) AS total
    FROM TABLE(TUMBLE(TABLE trial_input, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
    GROUP BY window_start, window_end, MOD(item, 10),
      LEFT(RPAD(CAST(item AS STRING), width, 'x'), 20000)))
WHERE row_num <= 20;
