# Kafka Connect dropped the key of a Debezium deletion

- **Found by** an independent test of the clients.
- **How it showed.** A deletion without `before` left its row in the table, and became a dead letter.
- **Cause.** The connector replaces each key by the id of its source, and kept the original only for tombstones.
- **Fix.** Every record carries its own key in a header, and is stored with it.
- **Test.** `KafkaConnectIT.copiedTombstoneOrDebeziumDeletionDeletesItsRow`.
- **Cost.** Keys are sent and stored. Nodes of 0.7.0 refuse the new jar's records that have a key, so upgrade the nodes first.
