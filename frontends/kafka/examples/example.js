const { Kafka, logLevel } = require("kafkajs");

async function main() {
  const kafka = new Kafka({ brokers: process.argv[2].split(","), logLevel: logLevel.ERROR });
  const producer = kafka.producer({ idempotent: true });
  await producer.connect();
  await producer.send({ topic: "orders", messages: [{ key: "order-17", value: "paid" }] });
  await producer.disconnect();

  const consumer = kafka.consumer({ groupId: "shipping" });
  await consumer.subscribe({ topic: "orders", fromBeginning: true });
  const { message } = await new Promise((found) => consumer.run({ eachMessage: found }));
  console.log(`${message.key} ${message.value}`);
  await consumer.disconnect();
}
main();
