# An absent `to` was stored as a contract creation

**Found by** an independent tester (a model). Tempo's transactions of type 0x76 have no `to`, and their receipts do. It was null in 305 of 305 events.

**Cause.** `item.get("to")` took an absent key for null, and overwrote the receipt's value.

**Fix.** An absent key leaves the field missing, so the other object is read. It becomes null only if both lack the key, or one names a created contract. A portal's absent key leaves it to the endpoints.

**Cost.** One receipt more for such a transaction. Rows that 0.2.0 has stored stay wrong until a `repair`.

**Test.** `test_an_absent_recipient_is_null_only_if_both_objects_lack_it`.
