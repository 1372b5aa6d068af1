"""Which sources a log belongs to, and which children the factories have announced."""

from chainfill.model.matching.children import Children, ChildSet
from chainfill.model.matching.matcher import Matcher

__all__ = ["ChildSet", "Children", "Matcher"]
