package peer;

/** A Flink POJO with the totals of one key (a product or a seller) over one event or more. */
public final class Totals {
    public long windowEnd;
    public int key;
    /** Set only by EventDeserializer, where key is the product. */
    public int sellerId;
    public int eventCount;
    public int clicks;
    public int purchases;
    public long revenueCents;
    public int suspiciousEvents;
    public long amountAtRiskCents;

    Totals add(Totals other) {
        eventCount += other.eventCount;
        clicks += other.clicks;
        purchases += other.purchases;
        revenueCents += other.revenueCents;
        suspiciousEvents += other.suspiciousEvents;
        amountAtRiskCents += other.amountAtRiskCents;
        return this;
    }

    static Totals createEmpty(long windowEnd, int key) {
        Totals totals = new Totals();
        totals.windowEnd = windowEnd;
        totals.key = key;
        return totals;
    }

    Totals copy() {
        return createEmpty(windowEnd, key).add(this);
    }
}
