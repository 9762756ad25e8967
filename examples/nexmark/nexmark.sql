-- The queries of the Nexmark benchmark that Spillway runs. See docs/nexmark.md.
-- Deploy them with --udf-jar cli/target/lib/examples/nexmark-udf.jar.

-- event_type is 0 for a person, 1 for an auction and 2 for a bid.
CREATE TABLE auction_events (
  event_type INT,
  person ROW<id BIGINT, name STRING, email STRING, credit_card STRING, city STRING, state STRING,
    event_time TIMESTAMP_LTZ(3), extra STRING>,
  auction ROW<id BIGINT, item_name STRING, description STRING, initial_bid BIGINT, reserve BIGINT,
    event_time TIMESTAMP_LTZ(3), expiry_time TIMESTAMP_LTZ(3), seller BIGINT, category BIGINT, extra STRING>,
  bid ROW<auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, url STRING,
    event_time TIMESTAMP_LTZ(3), extra STRING>,
  event_time AS COALESCE(bid.event_time, auction.event_time, person.event_time),
  arrival_time AS PROCTIME(),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
);

CREATE TABLE auction_labels (id BIGINT, label STRING, PRIMARY KEY (id) NOT ENFORCED);

CREATE FUNCTION count_character AS 'nexmark.TextFunctions.countCharacter';

CREATE VIEW persons AS
SELECT person.id, person.name, event_time FROM auction_events WHERE event_type = 0;

CREATE VIEW auctions AS
SELECT auction.id, auction.seller, event_time FROM auction_events WHERE event_type = 1;

CREATE VIEW bids AS
SELECT bid.auction, bid.bidder, bid.price, bid.channel, bid.url, bid.extra, event_time, arrival_time
FROM auction_events WHERE event_type = 2;

-- Every bid.
CREATE MATERIALIZED VIEW q0 AS
SELECT auction, bidder, price, event_time, extra FROM bids;

-- Every bid, with its price in euros.
CREATE MATERIALIZED VIEW q1 AS
SELECT auction, bidder, price * 0.908 AS euro_price, event_time, extra FROM bids;

-- The bids for one auction in 123.
CREATE MATERIALIZED VIEW q2 AS
SELECT auction, price FROM bids WHERE auction % 123 = 0;

-- The auctions with the most bids in the last 10 s, every 2 s.
CREATE VIEW q5 AS
WITH recent_bid_counts AS (
  SELECT window_start, window_end, auction, COUNT(*) AS bid_count
  FROM TABLE(HOP(TABLE bids, DESCRIPTOR(event_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
  GROUP BY window_start, window_end, auction)
SELECT c.window_start, c.window_end, c.auction, c.bid_count
FROM recent_bid_counts AS c
JOIN (
  SELECT window_start, window_end, MAX(bid_count) AS max_count
  FROM recent_bid_counts GROUP BY window_start, window_end) AS m
ON c.window_start = m.window_start AND c.window_end = m.window_end AND c.bid_count >= m.max_count;

-- The highest bids of each 10 s. Bids that are equal in every column are one row.
CREATE VIEW q7 AS
SELECT window_start, window_end, auction, bidder, price, event_time, extra, bid_count FROM (
  SELECT *, RANK() OVER (PARTITION BY window_start, window_end ORDER BY price DESC) AS price_rank
  FROM (
    SELECT window_start, window_end, auction, bidder, price, event_time, extra, COUNT(*) AS bid_count
    FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
    GROUP BY window_start, window_end, auction, bidder, price, event_time, extra))
WHERE price_rank = 1;

-- The persons who registered and opened an auction in the same 10 s.
CREATE VIEW q8 AS
SELECT p.window_start, p.window_end, p.id, p.name
FROM (
  SELECT window_start, window_end, id, name
  FROM TABLE(TUMBLE(TABLE persons, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
  GROUP BY window_start, window_end, id, name) AS p
JOIN (
  SELECT window_start, window_end, seller
  FROM TABLE(TUMBLE(TABLE auctions, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
  GROUP BY window_start, window_end, seller) AS s
ON p.window_start = s.window_start AND p.window_end = s.window_end AND p.id = s.seller;

-- Every bid, with the day and minute by which a sink would partition its files.
CREATE MATERIALIZED VIEW q10 AS
SELECT auction, bidder, price, event_time, extra,
  DATE_FORMAT(event_time, 'yyyy-MM-dd') AS bid_day, DATE_FORMAT(event_time, 'HH:mm') AS bid_minute
FROM bids;

-- The number of each bidder's bids that arrive in 10 s.
CREATE VIEW q12 AS
SELECT window_start, window_end, bidder, COUNT(*) AS bid_count
FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(arrival_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, bidder;

-- Every bid, with a label from a static table.
CREATE MATERIALIZED VIEW q13 AS
SELECT b.auction, b.bidder, b.price, b.event_time, l.label
FROM bids AS b
JOIN auction_labels FOR SYSTEM_TIME AS OF b.arrival_time AS l ON l.id = b.auction % 10000;

-- The bids between 1 and 50 million euros, with their time of day and the result of a UDF.
CREATE MATERIALIZED VIEW q14 AS
SELECT auction, bidder, price * 0.908 AS euro_price,
  CASE
    WHEN HOUR(event_time) BETWEEN 8 AND 18 THEN 'dayTime'
    WHEN HOUR(event_time) IN (7, 19) THEN 'otherTime'
    ELSE 'nightTime'
  END AS time_of_day,
  event_time, extra, count_character(extra, 'c') AS c_count
FROM bids
WHERE price * 0.908 > 1000000 AND price * 0.908 < 50000000;

CREATE VIEW banded_bids AS
SELECT *, price < 10000 AS is_low, price >= 10000 AND price < 1000000 AS is_medium, price >= 1000000 AS is_high
FROM bids;

-- The day's bids, bidders and auctions, in total and in three price bands.
CREATE MATERIALIZED VIEW q15 AS
SELECT DATE_FORMAT(event_time, 'yyyy-MM-dd') AS bid_day,
  COUNT(*) AS bid_count,
  COUNT(*) FILTER (WHERE is_low) AS low_bids,
  COUNT(*) FILTER (WHERE is_medium) AS medium_bids,
  COUNT(*) FILTER (WHERE is_high) AS high_bids,
  COUNT(DISTINCT bidder) AS bidder_count,
  COUNT(DISTINCT bidder) FILTER (WHERE is_low) AS low_bidders,
  COUNT(DISTINCT bidder) FILTER (WHERE is_medium) AS medium_bidders,
  COUNT(DISTINCT bidder) FILTER (WHERE is_high) AS high_bidders,
  COUNT(DISTINCT auction) AS auction_count,
  COUNT(DISTINCT auction) FILTER (WHERE is_low) AS low_auctions,
  COUNT(DISTINCT auction) FILTER (WHERE is_medium) AS medium_auctions,
  COUNT(DISTINCT auction) FILTER (WHERE is_high) AS high_auctions
FROM banded_bids
GROUP BY DATE_FORMAT(event_time, 'yyyy-MM-dd');

-- The same for each channel, with the minute of its last bid.
CREATE MATERIALIZED VIEW q16 AS
SELECT DATE_FORMAT(event_time, 'yyyy-MM-dd') AS bid_day, channel,
  MAX(DATE_FORMAT(event_time, 'HH:mm')) AS last_minute,
  COUNT(*) AS bid_count,
  COUNT(*) FILTER (WHERE is_low) AS low_bids,
  COUNT(*) FILTER (WHERE is_medium) AS medium_bids,
  COUNT(*) FILTER (WHERE is_high) AS high_bids,
  COUNT(DISTINCT bidder) AS bidder_count,
  COUNT(DISTINCT bidder) FILTER (WHERE is_low) AS low_bidders,
  COUNT(DISTINCT bidder) FILTER (WHERE is_medium) AS medium_bidders,
  COUNT(DISTINCT bidder) FILTER (WHERE is_high) AS high_bidders,
  COUNT(DISTINCT auction) AS auction_count,
  COUNT(DISTINCT auction) FILTER (WHERE is_low) AS low_auctions,
  COUNT(DISTINCT auction) FILTER (WHERE is_medium) AS medium_auctions,
  COUNT(DISTINCT auction) FILTER (WHERE is_high) AS high_auctions
FROM banded_bids
GROUP BY DATE_FORMAT(event_time, 'yyyy-MM-dd'), channel;

-- The day's bids and prices of each auction. The mean is truncated, as Flink's AVG of a BIGINT is.
CREATE MATERIALIZED VIEW q17 AS
SELECT DATE_FORMAT(event_time, 'yyyy-MM-dd') AS bid_day, auction,
  COUNT(*) AS bid_count,
  COUNT(*) FILTER (WHERE is_low) AS low_bids,
  COUNT(*) FILTER (WHERE is_medium) AS medium_bids,
  COUNT(*) FILTER (WHERE is_high) AS high_bids,
  MIN(price) AS min_price, MAX(price) AS max_price,
  CAST(AVG(price) AS BIGINT) AS mean_price, SUM(price) AS price_sum
FROM banded_bids
GROUP BY DATE_FORMAT(event_time, 'yyyy-MM-dd'), auction;

-- Each bidder's last bid for each auction.
CREATE MATERIALIZED VIEW q18 AS
SELECT auction, bidder, price, channel, url, event_time, extra FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY bidder, auction ORDER BY event_time DESC) AS recency FROM bids)
WHERE recency <= 1;

-- The bids whose channel has an id, either a fixed one or a parameter of the URL.
CREATE MATERIALIZED VIEW q21 AS
SELECT * FROM (
  SELECT auction, bidder, price, channel,
    CASE LOWER(channel)
      WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
      ELSE REGEXP_EXTRACT(url, '(?:^|&)channel_id=([^&]*)', 1)
    END AS channel_id
  FROM bids)
WHERE channel_id IS NOT NULL;

-- Every bid, with the first three directories of its URL.
CREATE MATERIALIZED VIEW q22 AS
SELECT auction, bidder, price, channel,
  SPLIT_INDEX(url, '/', 3) AS directory_1,
  SPLIT_INDEX(url, '/', 4) AS directory_2,
  SPLIT_INDEX(url, '/', 5) AS directory_3
FROM bids;

-- q15 to q17 in windows of event time. Their rows are final, so Flink must publish the same ones.
CREATE VIEW q15_cumulate AS
SELECT window_start, window_end,
  COUNT(*) AS bid_count,
  COUNT(*) FILTER (WHERE is_low) AS low_bids,
  COUNT(*) FILTER (WHERE is_medium) AS medium_bids,
  COUNT(*) FILTER (WHERE is_high) AS high_bids,
  COUNT(DISTINCT bidder) AS bidder_count,
  COUNT(DISTINCT bidder) FILTER (WHERE is_low) AS low_bidders,
  COUNT(DISTINCT bidder) FILTER (WHERE is_medium) AS medium_bidders,
  COUNT(DISTINCT bidder) FILTER (WHERE is_high) AS high_bidders,
  COUNT(DISTINCT auction) AS auction_count,
  COUNT(DISTINCT auction) FILTER (WHERE is_low) AS low_auctions,
  COUNT(DISTINCT auction) FILTER (WHERE is_medium) AS medium_auctions,
  COUNT(DISTINCT auction) FILTER (WHERE is_high) AS high_auctions
FROM TABLE(CUMULATE(TABLE banded_bids, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '1' DAY))
GROUP BY window_start, window_end;

CREATE VIEW q16_cumulate AS
SELECT window_start, window_end, channel,
  MAX(DATE_FORMAT(event_time, 'HH:mm')) AS last_minute,
  COUNT(*) AS bid_count,
  COUNT(*) FILTER (WHERE is_low) AS low_bids,
  COUNT(*) FILTER (WHERE is_medium) AS medium_bids,
  COUNT(*) FILTER (WHERE is_high) AS high_bids,
  COUNT(DISTINCT bidder) AS bidder_count,
  COUNT(DISTINCT bidder) FILTER (WHERE is_low) AS low_bidders,
  COUNT(DISTINCT bidder) FILTER (WHERE is_medium) AS medium_bidders,
  COUNT(DISTINCT bidder) FILTER (WHERE is_high) AS high_bidders,
  COUNT(DISTINCT auction) AS auction_count,
  COUNT(DISTINCT auction) FILTER (WHERE is_low) AS low_auctions,
  COUNT(DISTINCT auction) FILTER (WHERE is_medium) AS medium_auctions,
  COUNT(DISTINCT auction) FILTER (WHERE is_high) AS high_auctions
FROM TABLE(CUMULATE(TABLE banded_bids, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '1' DAY))
GROUP BY window_start, window_end, channel;

CREATE VIEW q17_cumulate AS
SELECT window_start, window_end, auction,
  COUNT(*) AS bid_count,
  COUNT(*) FILTER (WHERE is_low) AS low_bids,
  COUNT(*) FILTER (WHERE is_medium) AS medium_bids,
  COUNT(*) FILTER (WHERE is_high) AS high_bids,
  MIN(price) AS min_price, MAX(price) AS max_price,
  CAST(AVG(price) AS BIGINT) AS mean_price, SUM(price) AS price_sum
FROM TABLE(CUMULATE(TABLE banded_bids, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '1' DAY))
GROUP BY window_start, window_end, auction;
