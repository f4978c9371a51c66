// client.js produce|consume SERVERS TOPIC, with the lines that StockClient describes.
const { Kafka, logLevel } = require("kafkajs");

const [role, servers, topic] = process.argv.slice(2);
const kafka = new Kafka({
  brokers: servers.split(","),
  logLevel: logLevel.ERROR,
  logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
});

async function produce() {
  const producer = kafka.producer({ idempotent: true });
  await producer.connect();
  let rest = "";
  for await (const text of process.stdin) {
    const lines = (rest + text).split("\n");
    rest = lines.pop();
    const messages = lines.map((line) => line.split(" ")).map(([key, value]) => ({ key, value }));
    await producer.send({ topic, messages });
  }
  await producer.disconnect();
}

async function consume() {
  // By default it retries a dead coordinator for over a minute before it asks for another.
  const consumer = kafka.consumer({ groupId: topic, retry: { retries: 1 }, sessionTimeout: 6000, heartbeatInterval: 1000 });
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({
    eachMessage: ({ partition, message }) => console.log(`${partition} ${message.offset} ${message.key} ${message.value}`),
  });
}

(role === "produce" ? produce : consume)();
