"""Which sources a log belongs to, and which children the factories have announced."""

from chainfill.matching.children import Children, ChildSet
from chainfill.matching.matcher import Matcher

__all__ = ["ChildSet", "Children", "Matcher"]
