// Prints the logs that SQD's own client reads from a portal. Arguments: the dataset's URL, and the query.
import { PortalClient } from "@subsquid/portal-client";

const [url, query] = process.argv.slice(1);
const client = new PortalClient({ url });
const logs = [];
for await (const { blocks } of client.getFinalizedStream(JSON.parse(query))) {
  for (const { header, logs: blockLogs } of blocks) {
    logs.push(...(blockLogs ?? []).map((log) => ({ ...log, header })));
  }
}
console.log(JSON.stringify({ head: await client.getFinalizedHead(), logs }));
