name: benchmark
address_format: lowercase
rollback_on_reorg: false
chains:
  # HyperSync does not serve this chain id, so the RPC endpoint is the only source.
  - id: 424242
    start_block: 0
    end_block: ${LAST_BLOCK}
    rpc:
      - url: ${RPC_URL}
        for: sync
        backoff_millis: 10
        initial_block_interval: ${MAX_BLOCK_RANGE}
        interval_ceiling: ${MAX_BLOCK_RANGE}
    contracts:
      - name: Factory
        address: "${FACTORY_ADDRESS}"
        events:
          - event: PairCreated(address indexed token0, address indexed token1, address pair, uint256 arg3)
      - name: Pair
        events:
          - event: Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)
          - event: Sync(uint112 reserve0, uint112 reserve1)
          - event: Mint(address indexed sender, uint256 amount0, uint256 amount1)
          - event: Burn(address indexed sender, uint256 amount0, uint256 amount1, address indexed to)
