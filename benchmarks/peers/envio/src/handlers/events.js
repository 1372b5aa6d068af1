import { indexer } from "envio";

// Without block and transaction fields, Envio needs no call besides eth_getLogs for an event.
const fields = { block: [], transaction: [] };

indexer.contractRegister({ contract: "Factory", event: "PairCreated", fields }, async ({ event, context }) => {
  context.chain.Pair.add(event.params.pair);
});

for (const name of ["PairCreated", "Swap", "Sync", "Mint", "Burn"]) {
  const contract = name === "PairCreated" ? "Factory" : "Pair";
  indexer.onEvent({ contract, event: name, fields }, async ({ event, context }) => {
    context[name].set({
      id: `${event.block.number}-${event.logIndex}`,
      address: event.srcAddress,
      blockNumber: event.block.number,
      logIndex: event.logIndex,
      ...event.params,
    });
  });
}
