"""The rows that a faulty provider may have changed. No promise covers them until `repair` has returned."""

from tests.promises.history import get_address_id


class AffectedRows:
    def __init__(self, fault, truth):
        """An omitted creation log also affects all events of its child and of that child's descendants."""
        self._fault = fault
        addresses = set(fault.false_children)
        if fault.action == "omit":
            children = [child for branch in truth.branches.values() for child in branch.children]
            addresses |= {
                child.values["address"] for child in children if self.contains_block(child.position[0])
            }
            addresses |= {
                child.values["address"] for child in children if child.values["parent"] in addresses
            }
        self._address_ids = set(map(get_address_id, addresses))

    def overlaps(self, start_time, end_time):
        return self._fault.start <= end_time and start_time <= self._fault.end

    def affects_range(self, first_block, last_block):
        """Whether a count or a sum over these blocks can include an affected row."""
        return last_block >= self._fault.first_block and (
            first_block <= self._fault.last_block or bool(self._address_ids)
        )

    def is_excluded_by(self, proven_block):
        """Whether `proven_block` rules it out. A root says nothing of added transactions."""
        return self._fault.action == "omit" and (proven_block or 0) >= self._fault.last_block

    def contains_block(self, number):
        return self._fault.first_block <= number <= self._fault.last_block

    def contains_log(self, block_number, address_id):
        return self.contains_block(block_number) or address_id in self._address_ids

    def remove_from(self, rows):
        return [row for row in rows if not self.contains_log(row[0], row[4])]
