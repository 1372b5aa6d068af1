# An earlier factory rule hid an overload from a later one

**Found by** an independent tester (a model). A factory's ABI had `MarketCreated(market)` and `MarketCreated(market, oracle)`, and its `events`
listed neither. With the rule for `oracle` first, the source of `market` had 5 of its 10 children, on a chain that was `live`. f1caf36 did the same.

**Cause.** Each rule adds its creation events to the parent. The next rule took them for the user's own list, which has precedence over the ABI.

**Fix.** The events of all rules are selected before any parent changes. A name also selects the overloads that other rules give by signature.

**Wrong guess.** Reading only the parent's own list looked sufficient. But a name after a rule with a signature selected that overload too,
so such a config would have lost children.

**Cost.** An affected source gains a rule, and its added children are fetched.

**Test.** `test_overloads_of_a_creation_event_do_not_depend_on_the_order_of_rules`. Four of its five cases fail without the fix.
