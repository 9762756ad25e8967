package dev.spillway.server.kafka.group;

import dev.spillway.engine.regex.ParsedRegex;
import dev.spillway.engine.regex.Regex;
import dev.spillway.engine.regex.RegexException;
import dev.spillway.server.kafka.fetch.StreamAccess;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.Topic;
import dev.spillway.server.kafka.wire.ClientSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.PatternSyntaxException;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.protocol.Errors;

/**
 * What a member of the consumer protocol reads.
 *
 * @param regex matches whole names; empty for none
 */
record TopicSubscription(List<String> names, String regex) {
  static final TopicSubscription NONE = new TopicSubscription(List.of(), "");

  private static final int MAX_REGEX_BYTES = 256 << 10;

  /**
   * Returns the partition count of each subscribed stream by its id. A name that the user may not
   * read is an error, whereas the pattern only omits it.
   */
  Map<Integer, Integer> resolveStreams(ClusterMetadata metadata, ClientSession session) {
    for (String name : names) {
      if (StreamAccess.resolve(metadata, session, name, 0).error()
          == Errors.TOPIC_AUTHORIZATION_FAILED) {
        throw new TopicAuthorizationException(
            "topic " + name + " is a table, or the user may not read it", Set.of(name));
      }
    }
    Map<Integer, Integer> partitionCounts = new HashMap<>();
    try {
      Predicate<String> isSubscribed = compileRegex().or(Set.copyOf(names)::contains);
      for (Topic topic : metadata.topics().values()) {
        if (StreamAccess.resolve(metadata, session, topic.name(), 0).isGranted()
            && isSubscribed.test(topic.name())) {
          partitionCounts.put(topic.id(), topic.partitionCount());
        }
      }
    } catch (PatternSyntaxException | RegexException e) {
      throw new InvalidRegularExpression(e.getMessage());
    }
    return partitionCounts;
  }

  long computeByteCount() {
    return regex.length() + names.stream().mapToLong(name -> name.length() + 1).sum();
  }

  private Predicate<String> compileRegex() {
    if (regex.isEmpty()) {
      return _ -> false;
    }
    if (ParsedRegex.parse(regex).estimateBytes() > MAX_REGEX_BYTES) {
      throw new InvalidRegularExpression(
          "the pattern compiles to more than " + MAX_REGEX_BYTES + " bytes");
    }
    return new Regex(ParsedRegex.parse("\\A(?:" + regex + ")\\z"))::hasMatch;
  }
}
