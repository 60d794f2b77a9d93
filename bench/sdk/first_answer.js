// Prints the ms from making a client to its first answer, for each of COUNT clients: `first_answer.js COUNT`.
import { Client } from "metalog";

for (let left = Number(process.argv[2]); left > 0; left--) {
  const start = performance.now();
  const client = new Client();
  await client.latest("first");
  console.log(performance.now() - start);
  await client.close();
}
