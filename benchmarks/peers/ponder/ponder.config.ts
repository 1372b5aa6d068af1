import { createConfig, factory } from "ponder";
import { parseAbi } from "viem";

const factoryAbi = parseAbi([
  "event PairCreated(address indexed token0, address indexed token1, address pair, uint256 arg3)",
]);
const pairAbi = parseAbi([
  "event Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)",
  "event Sync(uint112 reserve0, uint112 reserve1)",
  "event Mint(address indexed sender, uint256 amount0, uint256 amount1)",
  "event Burn(address indexed sender, uint256 amount0, uint256 amount1, address indexed to)",
]);
const address = process.env.FACTORY_ADDRESS;
const range = { chain: "sim", startBlock: 0, endBlock: Number(process.env.LAST_BLOCK) };

// Ponder limits each URL to 20 requests a second at first. With 256 aliases, that limit does not bind.
const rpc = Array.from({ length: 256 }, (_, index) => `${process.env.RPC_URL}/${index}`);

export default createConfig({
  chains: { sim: { id: 424242, rpc } },
  contracts: {
    Factory: { ...range, abi: factoryAbi, address },
    Pair: { ...range, abi: pairAbi, address: factory({ address, event: factoryAbi[0], parameter: "pair" }) },
  },
});
