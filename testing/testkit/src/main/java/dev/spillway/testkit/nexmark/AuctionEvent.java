package dev.spillway.testkit.nexmark;

import java.time.Instant;

/** A record of table {@code auction_events}. No string has a character that JSON escapes. */
sealed interface AuctionEvent {
  String toJson();

  record Person(long id, String name, String city, String state, Instant time, String extra)
      implements AuctionEvent {
    @Override
    public String toJson() {
      return """
      {"event_type":0,"person":{"id":%s,"email":"person%<s@example.com",\
      "credit_card":"0000 0000 %<s","name":"%s","city":"%s","state":"%s","event_time":"%s","extra":"%s"}}\
      """
          .formatted(id, name, city, state, time, extra);
    }
  }

  record Auction(
      long id,
      String description,
      long initialBid,
      long reserve,
      Instant time,
      Instant expiryTime,
      long seller,
      int category,
      String extra)
      implements AuctionEvent {
    @Override
    public String toJson() {
      return """
      {"event_type":1,"auction":{"id":%s,"item_name":"item %<s","description":"%s",\
      "initial_bid":%s,"reserve":%s,"event_time":"%s","expiry_time":"%s","seller":%s,\
      "category":%s,"extra":"%s"}}\
      """
          .formatted(
              id, description, initialBid, reserve, time, expiryTime, seller, category, extra);
    }
  }

  record Bid(
      long auction, long bidder, long price, String channel, String url, Instant time, String extra)
      implements AuctionEvent {
    @Override
    public String toJson() {
      return """
      {"event_type":2,"bid":{"auction":%s,"bidder":%s,"price":%s,"channel":"%s","url":"%s",\
      "event_time":"%s","extra":"%s"}}\
      """
          .formatted(auction, bidder, price, channel, url, time, extra);
    }
  }

  /** Advances the watermark after the last event. No query reads its type. */
  record Heartbeat(Instant time) implements AuctionEvent {
    @Override
    public String toJson() {
      return "{\"event_type\":3,\"bid\":{\"event_time\":\"" + time + "\"}}";
    }
  }
}
