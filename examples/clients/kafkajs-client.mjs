// Sends the lines of standard input to a table, or prints the rows of a view.
//
//   npm ci
//   node kafkajs-client.mjs produce localhost:9092 TABLE
//   node kafkajs-client.mjs consume localhost:9092 VIEW GROUP
import { createInterface } from 'node:readline';
import kafkajs from 'kafkajs';

const MESSAGES_PER_SEND = 100;
const RESTART_DELAY_MS = 1000;

// A request timeout does not make kafkajs refresh its metadata, so only this moves it off a silent node.
const METADATA_MAX_AGE_MS = 2000;

// The client, the producer and the consumer each retry their own requests, and need this setting.
const RETRY = { retries: Number.MAX_SAFE_INTEGER, initialRetryTime: 50, maxRetryTime: 500 };

async function produceLines(kafka, table) {
  const producer = kafka.producer({
    idempotent: true,
    metadataMaxAge: METADATA_MAX_AGE_MS,
    createPartitioner: kafkajs.Partitioners.DefaultPartitioner,
    retry: RETRY,
  });
  await producer.connect();

  // kafkajs partitions its messages again on a retry, so each needs a key. One key per send() keeps
  // its messages in one batch.
  let sendCount = 0;
  const sendValues = (values) => {
    const key = String(sendCount++);
    return producer.send({
      topic: table,
      compression: kafkajs.CompressionTypes.GZIP,
      messages: values.map((value) => ({ key, value })),
    });
  };

  const values = [];
  for await (const line of createInterface({ input: process.stdin })) {
    if (values.push(line) === MESSAGES_PER_SEND) await sendValues(values.splice(0));
  }
  if (values.length > 0) await sendValues(values);
  await producer.disconnect();
}

async function printRows(kafka, view, groupId) {
  const consumer = kafka.consumer({
    groupId,
    retry: RETRY,
    maxWaitTimeInMs: 50,
    metadataMaxAge: METADATA_MAX_AGE_MS,
  });
  const runConsumer = () =>
    consumer.run({ eachMessage: async ({ message }) => console.log(String(message.value)) });
  // Whatever RETRY says, kafkajs stops a consumer if no node answers its search for the coordinator.
  consumer.on(consumer.events.CRASH, ({ payload }) => {
    if (!payload.restart) setTimeout(runConsumer, RESTART_DELAY_MS);
  });
  await consumer.connect();
  await consumer.subscribe({ topic: view, fromBeginning: true });
  await runConsumer();
}

const [command, brokers, topic, group] = process.argv.slice(2);
const createClient = () =>
  new kafkajs.Kafka({
    brokers: brokers.split(','),
    requestTimeout: 5000,
    retry: RETRY,
    logCreator: () => (entry) => console.error(entry.label, entry.log.message),
  });
if (command === 'produce' && topic) {
  await produceLines(createClient(), topic);
} else if (command === 'consume' && group) {
  await printRows(createClient(), topic, group);
} else {
  console.error('usage: produce BROKERS TABLE | consume BROKERS VIEW GROUP');
  process.exitCode = 2;
}
