"""The version of what the processes of a cluster exchange."""

PROTOCOL_VERSION = 7
"""Rises if the previous release cannot handle the messages. 3 is chainfill 0.1.0, and 5 is 0.2.0."""
VERSION_HEADER = "Chainfill-Protocol"


def describe_version_mismatch(peer: str, peer_version: object) -> str:
    return (
        f"{peer} uses protocol version {peer_version}, and this node uses version {PROTOCOL_VERSION}. "
        "Run the same release of chainfill on all nodes."
    )
