package peer;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Creates the topics. Arguments: bootstrap servers, events partition count, per-product view partition count,
 * job, workload.
 */
public final class TopicCreator {
    private TopicCreator() {}

    public static void main(String[] arguments) throws ExecutionException, InterruptedException {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
            if (arguments[3].equals("nexmark")) {
                admin.createTopics(List.of(new NewTopic("auction_events", Integer.parseInt(arguments[1]), (short) 1))).all().get();
                admin.createTopics(Arrays.stream(arguments[4].split(","))
                        .map(view -> new NewTopic(view, Integer.parseInt(arguments[2]), (short) 1))
                        .toList()).all().get();
                return;
            }
            admin.createTopics(List.of(
                    new NewTopic("events", Integer.parseInt(arguments[1]), (short) 1),
                    new NewTopic("product_stats", Integer.parseInt(arguments[2]), (short) 1),
                    new NewTopic("suspicious_products", Integer.parseInt(arguments[2]), (short) 1),
                    new NewTopic("seller_totals", Integer.parseInt(arguments[2]), (short) 1),
                    new NewTopic("products", Integer.parseInt(arguments[1]), (short) 1),
                    new NewTopic("category_stats", Integer.parseInt(arguments[2]), (short) 1),
                    new NewTopic("bestsellers", 1, (short) 1),
                    new NewTopic("top_products", 1, (short) 1),
                    new NewTopic("top_sellers", 1, (short) 1))).all().get();
        }
    }
}
