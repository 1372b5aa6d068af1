import { ponder } from "ponder:registry";
import * as schema from "ponder:schema";

for (const name of ["PairCreated", "Swap", "Sync", "Mint", "Burn"]) {
  const contract = name === "PairCreated" ? "Factory" : "Pair";
  ponder.on(`${contract}:${name}`, async ({ event, context }) => {
    await context.db.insert(schema[name]).values({
      id: `${event.block.number}-${event.log.logIndex}`,
      address: event.log.address,
      blockNumber: Number(event.block.number),
      logIndex: event.log.logIndex,
      ...event.args,
    });
  });
}
