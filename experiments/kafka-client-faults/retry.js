// An idempotent producer loses the answer to one request, and prints what the topic then holds.
// Arguments: servers, an empty topic of three partitions, and "keyless" or "overlapping".
process.env.KAFKAJS_NO_PARTITIONER_WARNING = "1";
const net = require("net");
const { Kafka, logLevel } = require("kafkajs");
const [servers, topic, how] = process.argv.slice(2);
const PRODUCE = 0;
let losesAnswer = false;

function socketFactory({ host, port, onConnect }) {
  const socket = net.connect({ host, port }, onConnect);
  const write = socket.write.bind(socket);
  socket.write = (request, ...rest) => {
    if (losesAnswer && request.readInt16BE(4) === PRODUCE) {
      losesAnswer = false;
      socket.removeAllListeners("data").once("data", () => socket.end());
    }
    return write(request, ...rest);
  };
  return socket;
}

async function main() {
  const kafka = new Kafka({ brokers: servers.split(","), socketFactory, logLevel: logLevel.NOTHING });
  const producer = kafka.producer({ idempotent: true });
  await producer.connect();
  const key = how === "keyless" ? null : "order-17";
  const send = (value) => producer.send({ topic, messages: [{ key, value }] }).then(() => `${value} saved`, (e) => `${value} ${e.type ?? e.message}`);
  await send("first");
  losesAnswer = true;
  const answers = await Promise.all(how === "keyless" ? [send("a")] : [send("a"), send("b")]);

  const values = [];
  const consumer = kafka.consumer({ groupId: topic, maxWaitTimeInMs: 100 });
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => values.push(`${message.value}`) });
  setTimeout(() => process.stdout.write(`${how}: told ${answers.join(", ")}; holds ${values.sort()}\n`, () => process.exit()), 5000);
}
main();
