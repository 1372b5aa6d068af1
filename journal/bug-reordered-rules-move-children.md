# A `/children` cursor repeated and skipped children after `factories` was reordered

**Found by** an independent tester (a model), who tried to break the [fix for reordered events](bug-reordered-events-move-rows.md). A page ended between two children of one log,
and an `apply` swapped their rules. Poll cursors also went on when `parent_source` changed, or when a second layout made `args` null.

**Cause.** The comparison of two configs took the rules as a set, and ignored the parent's other events. Both decide a child's rank and fields.

**Fix.** The children count as changed if two rules that can fit one log swap, or if the parent's layouts of a creation event differ.

**Wrong guess.** Changing the comparison was not enough: `narrow_change` found equal rows and dropped the change, until it compared the layouts too.

**Cost.** Such an `apply` makes `/children` cursors go back to the source's first child.

**Tests.** `test_reordering_rules_changes_the_children_if_one_log_can_fit_both`, `test_children_cursor_gets_a_rollback_if_a_second_layout_hides_the_arguments`.
