# Credentials, and who may change the stored config

## Problem

In 0.1.0 one token had three uses. Workers sent it to the leader over plain HTTP, every API server accepted it with no
quota, and the key that encrypts provider URLs derived from it. Child processes also inherited `CHAINFILL_SECRET`.

The stored config had a second fault. A node kept one digest of its whole file, with `${NAME}` expanded, so a rotated
provider key looked like a new file and replaced an applied config. In `test_key_rotation.py` the answer after the
restart was blocks `[20]` instead of `[20, 30, 150]`.

## Workers and the leader

| Option | Result |
|---|---|
| Mutual TLS in every mode (chosen) | One code path. The authority derives from the secret, so it works with an existing etcd and bucket |
| A Unix socket for `run` | Not built. It needs a second transport, and socket paths are limited to about 100 bytes |
| A separate bearer token | Not built. Anyone who saw it could still commit records |

The concern for `run` was importing `cryptography`. The supervisor does that while the fork server loads its kernels.
Seconds from the command to the first term, five alternating starts each on a heavily loaded machine: 2.23 (1.96-2.66)
before, 2.28 (1.94-2.48) after.

## Keys

- Only endpoints are encrypted now. Definitions were readable in the commit log anyway, and API servers get no key.
- Commands on a node use a random API key per start. A key derived from the secret would stay valid if a command sent it
  to another user's program on the port of a stopped node. Trusting loopback would admit every local user, and every
  client of a local reverse proxy.
- The supervisor publishes the file and migrates the old record, so no other process needs the old key.

This limits what one leaked value opens. It is no sandbox: all processes of a node run as one user, and inherit the
node's own file from the fork server.

## Versions

A node that finds a running leader with another protocol version or secret waits with a message. Exiting would stop its
etcd member, and a rolling upgrade would lose the quorum at the second node. 0.1.0 has no such check and ignores unknown
fields, so the leader record's `url` was renamed, which its processes can't decode.

A three-node 0.1.0 cluster with an applied config was upgraded one node at a time. The first two nodes waited while the
remaining old ones led. After the third, the applied sources matched the simulator.

## Edits in a node's file

| Option | Result |
|---|---|
| After an `apply`, ignore the files | A revoked key would stay in use |
| One digest for sources, one for URLs | A rotation would drop an applied second provider or rate limit |
| Three-way merge with the node's previous file (chosen) | Only the edit is published |

The cluster also keeps the last edit that any file contributed. Without that, the second node to restart with an edit
reverted an `apply` made after the first.

0.1.0 left only a digest, so the first start can't tell which part of a changed file was edited. After an `apply` it
takes only the URLs and headers, since an upgrade is a likely time to rotate keys.

## etcd

On etcd 3.4.16 with JWTs, adding a role made the next read fail with "revision in header is old". Later releases word it
differently, and neither uses the status UNAUTHENTICATED, so the client matches the messages.

Setting both names of the option that skips the peers' SAN check looked simpler than reading `etcd --version`, but 3.6
refuses to start with both. The options were compared with the source of 3.5 to 3.8; those releases have not been run.
