// Watches one contract with the default calls of viem and ethers, and prints each log as a line of JSON.
import { Contract, JsonRpcProvider, WebSocketProvider } from "ethers";
import { createPublicClient, http, parseAbi, webSocket } from "viem";

const [url, address] = process.argv.slice(1);
const socketUrl = url.replace("http", "ws");
const signature = "event Ping(uint256 value)";
const abi = parseAbi([signature]);
const print = (name, value, removed) => console.log(JSON.stringify({ name, value: Number(value), removed }));

const socketTransport = webSocket(socketUrl, { reconnect: { attempts: 300, delay: 200 } });
for (const [kind, transport] of [["http", http(url)], ["socket", socketTransport]]) {
  const client = createPublicClient({ transport, pollingInterval: 100 });
  const printLogs = (name) => (logs) => logs.forEach((log) => print(name, log.args.value, log.removed));
  client.watchEvent({ address, event: abi[0], onLogs: printLogs(`watchEvent ${kind}`) });
  client.watchContractEvent({ address, abi, eventName: "Ping", onLogs: printLogs(`watchContractEvent ${kind}`) });
}

const httpProvider = new JsonRpcProvider(url);
httpProvider.pollingInterval = 100;
const socketProvider = new WebSocketProvider(socketUrl);
for (const [kind, provider] of [["http", httpProvider], ["socket", socketProvider]]) {
  const contract = new Contract(address, [signature], provider);
  await contract.on("Ping", (value, { log }) => {
    print(`ethers ${kind}`, value, false);
    // The event that `log.removedEvent()` names is never emitted, since it lacks some fields of the log.
    const removal = { orphan: "drop-log", log: { ...log.toJSON(), removed: true } };
    provider.once(removal, () => print(`ethers ${kind}`, value, true));
  });
}
