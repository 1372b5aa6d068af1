"""The messages of etcd's rpc.proto and kv.proto, with only the fields that chainfill uses."""

from dataclasses import dataclass, field
from typing import Annotated, ClassVar, Generic, TypeVar, cast, get_args

from pure_protobuf.annotations import Field, uint
from pure_protobuf.message import BaseMessage

COMPARE_MOD_REVISION = 2
COMPARE_VALUE = 3
ALARM_DEACTIVATE = 2
ALARM_NO_SPACE = 1
NO_MEMBER_ID = uint(0)

Response = TypeVar("Response", bound=BaseMessage)


class Request(Generic[Response], BaseMessage):
    method: ClassVar[str]
    """The service in the package `etcdserverpb`, and its method."""

    def get_response_type(self) -> type[Response]:
        (base,) = vars(type(self))["__orig_bases__"]
        return cast(type[Response], get_args(base)[0])


@dataclass
class IgnoredResponse(BaseMessage):
    pass


@dataclass
class ResponseHeader(BaseMessage):
    member_id: Annotated[uint, Field(2)] = NO_MEMBER_ID
    revision: Annotated[int, Field(3)] = 0
    raft_term: Annotated[int, Field(4)] = 0


@dataclass
class KeyValue(BaseMessage):
    key: Annotated[bytes, Field(1)]
    value: Annotated[bytes, Field(5)] = b""
    mod_revision: Annotated[int, Field(3)] = 0


@dataclass
class RangeResponse(BaseMessage):
    header: Annotated[ResponseHeader, Field(1)]
    items: Annotated[list[KeyValue], Field(2)] = field(default_factory=list)


@dataclass
class RangeRequest(Request[RangeResponse]):
    method = "KV/Range"
    key: Annotated[bytes, Field(1)]
    range_end: Annotated[bytes | None, Field(2)] = None
    limit: Annotated[int, Field(3)] = 0
    is_serializable: Annotated[bool, Field(7)] = False
    revision: Annotated[int, Field(4)] = 0
    """0 is the latest."""
    omits_values: Annotated[bool, Field(8)] = False


@dataclass
class Put(BaseMessage):
    key: Annotated[bytes, Field(1)]
    value: Annotated[bytes, Field(2)]


@dataclass
class DeleteRange(BaseMessage):
    key: Annotated[bytes, Field(1)]
    range_end: Annotated[bytes | None, Field(2)] = None


@dataclass
class Operation(BaseMessage):
    """Exactly one field is set."""

    range: Annotated[RangeRequest | None, Field(1)] = None
    put: Annotated[Put | None, Field(2)] = None
    delete_range: Annotated[DeleteRange | None, Field(3)] = None


@dataclass
class OperationResponse(BaseMessage):
    range: Annotated[RangeResponse | None, Field(1)] = None


@dataclass
class Comparison(BaseMessage):
    """Tests the key's `version` for equality, or the field that `target` names."""

    key: Annotated[bytes, Field(3)]
    target: Annotated[int, Field(2)] = 0
    version: Annotated[int | None, Field(4)] = None
    mod_revision: Annotated[int | None, Field(6)] = None
    value: Annotated[bytes | None, Field(7)] = None


@dataclass
class TransactionResponse(BaseMessage):
    header: Annotated[ResponseHeader, Field(1)]
    has_succeeded: Annotated[bool, Field(2)] = False
    responses: Annotated[list[OperationResponse], Field(3)] = field(default_factory=list)


@dataclass
class TransactionRequest(Request[TransactionResponse]):
    method = "KV/Txn"
    comparisons: Annotated[list[Comparison], Field(1)]
    operations: Annotated[list[Operation], Field(2)]


@dataclass
class WatchEvent(BaseMessage):
    item: Annotated[KeyValue, Field(2)]
    is_deletion: Annotated[bool, Field(1)] = False


@dataclass
class WatchResponse(BaseMessage):
    is_canceled: Annotated[bool, Field(4)] = False
    events: Annotated[list[WatchEvent], Field(11)] = field(default_factory=list)


@dataclass
class WatchCreation(BaseMessage):
    key: Annotated[bytes, Field(1)]
    start_revision: Annotated[int, Field(3)]


@dataclass
class WatchRequest(Request[WatchResponse]):
    method = "Watch/Watch"
    creation: Annotated[WatchCreation, Field(1)]


@dataclass
class AuthenticateResponse(BaseMessage):
    token: Annotated[str, Field(2)]


@dataclass
class AuthenticateRequest(Request[AuthenticateResponse]):
    method = "Auth/Authenticate"
    name: Annotated[str, Field(1)]
    password: Annotated[str | None, Field(2)] = field(repr=False)


@dataclass
class Member(BaseMessage):
    member_id: Annotated[uint, Field(1)] = NO_MEMBER_ID
    name: Annotated[str, Field(2)] = ""
    """Empty until the member has started."""
    peer_urls: Annotated[list[str], Field(3)] = field(default_factory=list)
    is_learner: Annotated[bool, Field(5)] = False


@dataclass
class MemberListResponse(BaseMessage):
    members: Annotated[list[Member], Field(2)] = field(default_factory=list)


@dataclass
class MemberListRequest(Request[MemberListResponse]):
    method = "Cluster/MemberList"


@dataclass
class MemberAddResponse(BaseMessage):
    members: Annotated[list[Member], Field(3)] = field(default_factory=list)


@dataclass
class MemberAddRequest(Request[MemberAddResponse]):
    method = "Cluster/MemberAdd"
    peer_urls: Annotated[list[str], Field(1)]
    is_learner: Annotated[bool, Field(2)]


@dataclass
class MemberRemoveRequest(Request[IgnoredResponse]):
    method = "Cluster/MemberRemove"
    member_id: Annotated[uint, Field(1)]


@dataclass
class MemberPromoteRequest(Request[IgnoredResponse]):
    method = "Cluster/MemberPromote"
    member_id: Annotated[uint, Field(1)]


@dataclass
class StatusResponse(BaseMessage):
    header: Annotated[ResponseHeader, Field(1)]
    file_bytes: Annotated[int, Field(3)] = 0
    leader_id: Annotated[uint, Field(4)] = NO_MEMBER_ID
    errors: Annotated[list[str], Field(8)] = field(default_factory=list)
    used_bytes: Annotated[int, Field(9)] = 0
    is_learner: Annotated[bool, Field(10)] = False


@dataclass
class StatusRequest(Request[StatusResponse]):
    method = "Maintenance/Status"


@dataclass
class MoveLeaderRequest(Request[IgnoredResponse]):
    """Only the Raft leader accepts it."""

    method = "Maintenance/MoveLeader"
    member_id: Annotated[uint, Field(1)]


@dataclass
class DefragmentRequest(Request[IgnoredResponse]):
    method = "Maintenance/Defragment"


@dataclass
class Alarm(BaseMessage):
    member_id: Annotated[uint, Field(1)] = NO_MEMBER_ID


@dataclass
class AlarmResponse(BaseMessage):
    alarms: Annotated[list[Alarm], Field(2)] = field(default_factory=list)


@dataclass
class AlarmRequest(Request[AlarmResponse]):
    """Without an `action`, it lists the alarms of `alarm_type`."""

    method = "Maintenance/Alarm"
    alarm_type: Annotated[int, Field(3)]
    action: Annotated[int, Field(1)] = 0
    member_id: Annotated[uint, Field(2)] = NO_MEMBER_ID
