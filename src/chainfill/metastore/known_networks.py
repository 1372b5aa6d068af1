"""The public networks whose consensus rules are known.

A private or simulated network may reuse a chain id, so a network is known only by its id and its block 0.
"""

GENESIS_HASHES = {
    1: "d4e56740f876aef8c010b86a40d5f56745a118d0906a34e69aec8c0db1cb8fa3",  # Ethereum
    10: "7ca38a1916c42007829c55e69d3e9a73265554b586a499015373241b8a3fa48b",  # OP Mainnet
    56: "0d21840abff46b96c84b2ac9e10e4f5cdaeb5693cb665db62a2f3b02d2d57b5b",  # BNB Smart Chain
    100: "4f1dd23188aab3a76b463e4af801b52b1248ef073c648cbdc4c9333d3da79756",  # Gnosis
    130: "3425162ddf41a0a1f0106d67b71828c9a9577e6ddeb94e4f33d2cde1fdc3befe",  # Unichain
    137: "a9c28ce2141b56c474f1dc504bee9b01eb1bd7d1a507580d5519d4437a97de1b",  # Polygon
    480: "70d316d2e0973b62332ba2e9768dd7854298d7ffe77f0409ffdb8d859f2d3fa3",  # World Chain
    1868: "295d22d269634c7d0055b33b887519362d0b31899e97109d1789a8a168de1b21",  # Soneium
    8453: "f712aa9241cc24369b143cf6dce85f0902a9731e70d66818a3a5845b296c73dd",  # Base
    10200: "ada44fd8d2ecab8b08f256af07ad3e777f17fb434f8f8e678b312f576212ba9a",  # Chiado
    17000: "b5f7f912443c940f21fd611f12828d75b534364ed9e95ca4e307729a4661bde4",  # Holesky
    34443: "b0f682e12fc555fd5ce8fce51a59a67d66a5b46be28611a168260a549dac8a9b",  # Mode
    42161: "7ee576b35482195fc49205cec9af72ce14f003b9ae69f6ba0faef4514be8b442",  # Arbitrum One
    42170: "2ad24e03026118f9b3a48626f0636e38c93660e90a6812e853a99aa8c5371561",  # Arbitrum Nova
    43113: "31ced5b9beb7f8782b014660da0cb18cc409f121f408186886e1ca3e8eeca96b",  # Fuji
    43114: "31ced5b9beb7f8782b014660da0cb18cc409f121f408186886e1ca3e8eeca96b",  # Avalanche, equal to Fuji's
    57073: "23a2658170ba70d014ba0d0d2709f8fbfe2fa660cd868c5f282f991eecbe38ee",  # Ink
    80002: "7202b2b53c5a0836e773e319d18922cc756dd67432f9a1f65352b61f4406c697",  # Amoy
    84532: "0dcc9e089e30b90ddfc55be9a37dd15bc551aeee999d2e2b51414c54eaf934e4",  # Base Sepolia
    421614: "77194da4010e549a7028a9c3c51c3e277823be6ac7d138d0bb8a70197b5c004c",  # Arbitrum Sepolia
    560048: "bbe312868b376a3001692a646dd2d7d1e4406380dfd86b98aa8a34d1557c971b",  # Hoodi
    7777777: "47555a45a1af8d4728ca337a1e48375a83919b1ea16591e070a07388b7364e29",  # Zora
    11155111: "25a5cc106eea7138acab33231d7160d69cb777ee0c2c553fcddf5138993e6dd9",  # Sepolia
    11155420: "102de6ffb001480cc9b8b548fd05c34cd4f46ae4aa91759393db90ea0409887d",  # OP Sepolia
}
"""By chain id."""
ORDERED_CHAIN_IDS = frozenset(GENESIS_HASHES) - {10}
"""These networks reject a block whose timestamp precedes its parent's. OP Mainnet has only since Bedrock."""
