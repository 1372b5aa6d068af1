from random import Random

import pytest

from chainfill.rpc.log_filter import match_topics
from tests.model.logs.builders import Log, build_batch


@pytest.mark.parametrize("topic_count", [0, 1, 2, 3, 7, 40])
def test_match_topics_finds_the_rows_with_one_of_the_first_topics(topic_count):
    random = Random(topic_count)
    topics = [random.randbytes(32) for _ in range(40)]
    selected = random.sample(topics, topic_count)
    batch = build_batch([Log(topics=(topic, topics[0])) for topic in topics])
    assert match_topics(batch, selected).tolist() == [topic in selected for topic in topics]
