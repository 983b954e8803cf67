// Connects node-tak to a post: client.js URL CERTIFICATE_FILE KEY_FILE.
// Each input line is a CoT event to send. Each output line is a JSON object with a "kind".
import { readFileSync } from "node:fs";
import process from "node:process";
import { createInterface } from "node:readline";
import { URL } from "node:url";
import TAK, { CoT } from "@tak-ps/node-tak";

function printRecord(record) {
  process.stdout.write(`${JSON.stringify(record)}\n`);
}

function printEvent(cot) {
  const { _attributes: event, point, detail } = cot.raw.event;
  printRecord({
    kind: event.type === "t-x-takp-v" ? "offer" : "event",
    ...event,
    ...point._attributes,
    callsign: detail?.contact?._attributes.callsign,
    link: detail?.link?._attributes?.uid,
    xml: cot.to_xml(),
  });
}

const [url, certificateFile, keyFile] = process.argv.slice(2);
const connection = await TAK.connect("test", new URL(url), {
  cert: readFileSync(certificateFile, "utf8"),
  key: readFileSync(keyFile, "utf8"),
});
connection.on("ping", () => printRecord({ kind: "pong" }));
connection.on("cot", printEvent);
connection.on("error", (error) => printRecord({ kind: "error", message: error.message }));
connection.client.on("close", () => printRecord({ kind: "closed" }));

for await (const line of createInterface({ input: process.stdin })) {
  connection.write([new CoT(line)]);
}
connection.destroy();
