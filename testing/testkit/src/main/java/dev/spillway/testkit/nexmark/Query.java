package dev.spillway.testkit.nexmark;

import java.util.List;
import java.util.Locale;

/** The views of examples/nexmark/nexmark.sql, with their columns. */
public enum Query {
  Q0("auction bidder price event_time extra"),
  Q1("auction bidder euro_price event_time extra"),
  Q2("auction price"),
  Q5("window_start window_end auction bid_count"),
  Q7("window_start window_end auction bidder price event_time extra bid_count"),
  Q8("window_start window_end id name"),
  Q10("auction bidder price event_time extra bid_day bid_minute"),
  Q12("window_start window_end bidder bid_count"),
  Q13("auction bidder price event_time label"),
  Q14("auction bidder euro_price time_of_day event_time extra c_count"),
  Q15("bid_day " + Query.BID_COUNTS + " " + Query.DISTINCT_COUNTS),
  Q16("bid_day channel last_minute " + Query.BID_COUNTS + " " + Query.DISTINCT_COUNTS),
  Q17("bid_day auction " + Query.BID_COUNTS + " min_price max_price mean_price price_sum"),
  Q18("auction bidder price channel url event_time extra"),
  Q15_CUMULATE("window_start window_end " + Query.BID_COUNTS + " " + Query.DISTINCT_COUNTS),
  Q16_CUMULATE(
      "window_start window_end channel last_minute "
          + Query.BID_COUNTS
          + " "
          + Query.DISTINCT_COUNTS),
  Q17_CUMULATE(
      "window_start window_end auction "
          + Query.BID_COUNTS
          + " min_price max_price mean_price price_sum"),
  Q21("auction bidder price channel channel_id"),
  Q22("auction bidder price channel directory_1 directory_2 directory_3");

  private static final String BID_COUNTS = "bid_count low_bids medium_bids high_bids";
  private static final String DISTINCT_COUNTS =
      "bidder_count low_bidders medium_bidders high_bidders"
          + " auction_count low_auctions medium_auctions high_auctions";

  private final String columnNames;

  Query(String columnNames) {
    this.columnNames = columnNames;
  }

  String getViewName() {
    return name().toLowerCase(Locale.ROOT);
  }

  List<String> listColumnNames() {
    return List.of(columnNames.split(" "));
  }
}
