import { onchainTable } from "ponder";

const defineTable = (name, addressColumns, integerColumns) =>
  onchainTable(name, (t) => ({
    id: t.text().primaryKey(),
    address: t.hex().notNull(),
    blockNumber: t.integer("blockNumber").notNull(),
    logIndex: t.integer("logIndex").notNull(),
    ...Object.fromEntries(addressColumns.map((column) => [column, t.hex(column).notNull()])),
    ...Object.fromEntries(integerColumns.map((column) => [column, t.bigint(column).notNull()])),
  }));

export const PairCreated = defineTable("PairCreated", ["token0", "token1", "pair"], ["arg3"]);
export const Swap = defineTable("Swap", ["sender", "to"], ["amount0In", "amount1In", "amount0Out", "amount1Out"]);
export const Sync = defineTable("Sync", [], ["reserve0", "reserve1"]);
export const Mint = defineTable("Mint", ["sender"], ["amount0", "amount1"]);
export const Burn = defineTable("Burn", ["sender", "to"], ["amount0", "amount1"]);
