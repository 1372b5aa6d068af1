import json
from random import Random

import pytest

from chainfill.model.matching.topic_classes import TopicClassifier
from chainfill.rpc.log_filter import LogFilter
from tests.model.logs.builders import Log, build_batch
from tests.rpc.log_parser_reference import format_log, parse_in_chunks


def match_topics(logs, topics):
    """Also compare the classifier, with a class for each topic and one without any."""
    *parts, no_blocks = TopicClassifier([*([topic] for topic in topics), []]).list_blocks(logs)
    rows = [(number, logs.get_topics(row)[0]) for row, number in enumerate(logs.block_number.tolist())]
    assert [part.tolist() for part in parts] == [
        [number for number, item in rows if item == topic] for topic in topics
    ]
    assert not len(no_blocks)
    return LogFilter(tuple(topics), None).match(logs)


@pytest.mark.parametrize("topic_count", [1, 2, 3, 7, 40])
def test_match_topics_finds_the_rows_with_one_of_the_first_topics(topic_count):
    random = Random(topic_count)
    topics = [random.randbytes(32) for _ in range(40)]
    selected = random.sample(topics, topic_count)
    batch = build_batch(
        [Log(block_number=row, topics=(topic, topics[0])) for row, topic in enumerate(topics)]
    )
    assert match_topics(batch, selected).tolist() == [topic in selected for topic in topics]


@pytest.mark.parametrize("chunk_size", [3_000, 100_000, 10_000_000])
def test_parsed_rows_match_by_their_own_topic(chunk_size):
    """They are matched through their topic links, here with topics that share a slot of the link table."""
    random = Random(chunk_size)
    choices = [random.choice([b"abcd", b"efgh"]) + random.randbytes(28) for _ in range(6)]
    topics = random.choices(choices, k=1500)
    body = json.dumps({"result": [format_log(Log(topics=(topic,))) for topic in topics]}).encode()
    logs = parse_in_chunks(body, chunk_size)[0].logs.slice(100, 1500)
    assert match_topics(logs, choices[:3]).tolist() == [topic in choices[:3] for topic in topics[100:]]
