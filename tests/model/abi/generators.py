"""Random events with logs that eth-abi encodes, and the API's form of what eth-abi decodes."""

from decimal import Decimal

import eth_abi
from eth_abi.codec import ABIDecoder
from eth_abi.decoding import StringDecoder
from eth_abi.registry import BaseEquals, registry

from chainfill.model.abi import Parameter, format_type, is_hashed
from chainfill.model.abi.signatures import build_event
from tests.model.logs.builders import Log

CHARACTERS = 'ab "\\\0\n\x1f\x7f\x85é\u2028\u2029\ufffd€😀'


class ReplacingStringDecoder(StringDecoder):
    def decode(self, stream):
        return bytes(self.read_data_from_stream(stream)).decode(errors="replace")

    __call__ = decode


replacing_registry = registry.copy()
replacing_registry.unregister_decoder("string")
replacing_registry.register_decoder(BaseEquals("string"), ReplacingStringDecoder, label="string")
reference_decoder = ABIDecoder(replacing_registry)


def generate_parameter(random, name, depth=0, indexed=False):
    bits = 8 * random.randint(1, 32)
    types = ["address", "bool", "string", "bytes", "uint256", "int256", "function"]
    types += [f"uint{bits}", f"int{bits}", f"bytes{bits // 8}", f"{random.choice(['', 'u'])}fixed{bits}x10"]
    base = random.choice(types + ["tuple"] * 3 * (depth < 2))
    component_count = random.randint(1, 3) if base == "tuple" else 0
    components = tuple(generate_parameter(random, f"c{i}", depth + 1) for i in range(component_count))
    dimensions = random.choices(["[]", "[1]", "[2]"], k=random.choice([0, 0, 0, 1, 1, 2]))
    return Parameter(name, base + "".join(dimensions), indexed, components)


def generate_event(random):
    anonymous = random.random() < 0.2
    positions = range(random.randint(0, 6))
    indexed = random.sample(positions, random.randint(0, min(len(positions), 3 + anonymous)))
    parameters = [generate_parameter(random, f"p{i}", indexed=i in indexed) for i in positions]
    return build_event("Sample", parameters, anonymous)


def get_element(parameter):
    return Parameter(
        parameter.name, parameter.type[: parameter.type.rindex("[")], False, parameter.components
    )


def generate_integer(random, bits, signed):
    low = -(1 << bits - 1) if signed else 0
    high = low + (1 << bits) - 1
    magnitude = random.choice(
        [
            random.getrandbits(random.randint(1, bits)),
            10 ** random.randrange(78),
            1 << 64 * random.randrange(4),
        ]
    )
    value = random.choice([1, -1 if signed else 1]) * magnitude + random.choice([0, 0, -1])
    return min(max(value, low), high)


def generate_value(random, parameter):
    name = parameter.type
    if name.endswith("]"):
        length = int(name[name.rindex("[") + 1 : -1] or random.randint(0, 3))
        return [generate_value(random, get_element(parameter)) for _ in range(length)]
    if name == "tuple":
        return tuple(generate_value(random, component) for component in parameter.components)
    if name == "address":
        return "0x" + random.randbytes(20).hex()
    if name == "bool":
        return random.random() < 0.5
    if name == "string":
        return "".join(random.choices(CHARACTERS, k=random.choice([0, 1, 5, 40])))
    if name == "function":
        return random.randbytes(24)
    if name.startswith("bytes"):
        return random.randbytes(int(name[5:] or random.choice([0, 3, 16, 32, 70])))
    if "fixed" in name:
        bits = int(name.partition("fixed")[2].partition("x")[0])
        return Decimal(f"{generate_integer(random, bits, name[0] != 'u')}e-10")
    return generate_integer(random, int(name.partition("int")[2]), name[0] != "u")


def format_value(parameter, value):
    if parameter.type.endswith("]"):
        return [format_value(get_element(parameter), item) for item in value]
    if parameter.components:
        return {c.name: format_value(c, item) for c, item in zip(parameter.components, value, strict=True)}
    if isinstance(value, bytes):
        return "0x" + value.hex()
    if isinstance(value, Decimal):
        return f"{value:.10f}"
    if parameter.type == "address":
        return value.lower()
    return value if isinstance(value, bool | str) else str(value)


def encode_log(event, values, **fields):
    """A hashed parameter's value is its topic."""
    pairs = list(zip(event.parameters, values, strict=True))
    topics = [] if event.anonymous else [event.topic0]
    topics += [v if is_hashed(p) else eth_abi.encode([format_type(p)], [v]) for p, v in pairs if p.indexed]
    data = eth_abi.encode(
        [format_type(p) for p, _ in pairs if not p.indexed], [v for p, v in pairs if not p.indexed]
    )
    return Log(**{"topics": tuple(topics), "data": data, "source_mask": 1, **fields})


def generate_event_log(random, event):
    values = [random.randbytes(32) if is_hashed(p) else generate_value(random, p) for p in event.parameters]
    return encode_log(event, values)


def decode_with_reference(event, log):
    """The `args` according to eth-abi, which raises for a log that it refuses."""
    topics = iter(log.topics[not event.anonymous :])
    values = iter(
        reference_decoder.decode([format_type(p) for p in event.parameters if not p.indexed], log.data)
    )
    arguments = {}
    for parameter in event.parameters:
        if is_hashed(parameter):
            arguments[parameter.name] = "0x" + next(topics).hex()
        elif parameter.indexed:
            (value,) = reference_decoder.decode([parameter.type], next(topics))
            arguments[parameter.name] = format_value(parameter, value)
        else:
            arguments[parameter.name] = format_value(parameter, next(values))
    return arguments
