from chainfill.simulator.settings import Action, ChainSettings
from chainfill.simulator.timeline import Timeline


def test_head_follows_the_clock_except_while_paused():
    script = (Action("pause", 10), Action("mine", 15, blocks=3), Action("resume", 20))
    timeline = Timeline(1, ChainSettings(block_count=100, script=script))
    heads = []
    for time in (-5, 1.9, 2, 14, 19, 24):
        timeline.advance(time)
        heads.append(timeline.head)
    assert heads == [100, 100, 101, 105, 108, 110]


def test_state_does_not_depend_on_when_it_is_read():
    settings = ChainSettings(reorg_interval=3, script=(Action("reorg", 50, depth=157), Action("restore", 51)))
    polled, late = Timeline(1, settings), Timeline(1, settings)
    for tenth in range(2001):
        polled.advance(tenth / 10)
    late.advance(200)
    assert len(late.reorgs) > 40
    assert (polled.reorgs, polled.heads, polled.ancestries) == (late.reorgs, late.heads, late.ancestries)


def test_random_reorgs_never_replace_a_finalized_block():
    script = (Action("reorg", 1, depth=4, length=1),)
    settings = ChainSettings(reorg_interval=1, max_reorg_depth=50, finality_depth=5, script=script)
    timeline = Timeline(1, settings)
    for tenth in range(3000):
        finalized_block, reorg_count = timeline.finalized_block, len(timeline.reorgs)
        timeline.advance(tenth / 10)
        assert timeline.finalized_block >= finalized_block
        assert all(reorg.ancestor_block >= finalized_block for reorg in timeline.reorgs[reorg_count:])
    assert max(reorg.depth for reorg in timeline.reorgs) == 5
