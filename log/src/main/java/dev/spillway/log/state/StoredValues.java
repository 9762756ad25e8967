package dev.spillway.log.state;

/** The values of a stored Kafka batch, as its {@link BatchDescriptor#valueDigest}. */
public record StoredValues(int partition, int valueDigest, long arrivalMillis) {}
