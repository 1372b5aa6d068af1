"""What the README and docs/ promise to a client. Each violation names one of these."""

from dataclasses import dataclass
from enum import Enum

STALENESS_LIMIT_SECONDS = 5
SINK_PAUSE_SECONDS = 2


class Promise(Enum):
    COMPLETE = "P1, P3: an answer has every matching event of its range, once, in order, with all its fields"
    VIEW = "P1, P4: a view equals its SQL at the same to_block"
    CALLS = "P1, P4: a table of calls has exactly the results for one branch's events through to_block"
    COUNTS = "P1: the status has the hash and the event count of the chain at the watermark"
    CONFIG = "P1: once a server's status shows a new config, the old one answers no new query there"
    RANGE = "P3: an answer covers the requested range, whose end only a reorg moves between pages"
    LATEST = "P3: `latest` is a head that the provider had within the last 5 seconds"
    REFUSALS = "P3: a request that is not answered gets a documented refusal"
    MONOTONIC = "P2: the branch epoch never falls, and the watermark falls only in a rollback"
    FINALITY = "P2: the finalized block falls only with a new `last_error`, or in a restore"
    DURABLE = "P2: after a crash, saved events are readable without the provider"
    RECOVERS = "P2: once the faults end, every server returns the whole canonical chain, with no manual step"
    NETWORK = "P2: saved blocks stay readable while the provider's URL serves another network"
    COLLECTED = "P2: garbage collection deletes replaced segments, and no others"
    REPLICATED = "P2: no event is lost if a disk is replaced whenever all replicas are healthy"
    COPY = "P1: a consumer that follows docs/api.md has exactly the chain's events after each operation"
    SINK = (
        "P1, P4: each snapshot of the PostgreSQL copy has exactly one branch's events through its watermarks"
    )
    CONTINUES = "P1: a repair or a config change rolls back no consumer below the first changed block"
    REMOVED = "P4: a log filter or subscription removes the logs that it has sent, newest first"
    ASSURED = "P1: proven_block and rechecked_block fall only in a rollback, and the recheck ends"
    REQUIRED = "P1: the watermark covers only blocks that have the required_assurance"
    REPORTED = "P3: a query sees at least the watermark of every status that its node has sent"
    ZONED = "P2: each segment gets a copy in each zone, and the other zones go on without one"
    AUTHORIZED = "A revoked key is never served again"
    LABELED = "P4: only blocks that the provider has finalized are labeled finalized"
    FRESH = "P4: no unfinalized block is returned more than 5 seconds after a reorg abandoned it"
    ONE_BRANCH = "P4: a response, a cursor, a resumed stream and the ranges of an anchor each have one branch"
    ANCESTOR = "P4: a refused cursor is told a block that the new branch shares"


@dataclass(frozen=True)
class Violation:
    promise: Promise
    time: float
    detail: str
