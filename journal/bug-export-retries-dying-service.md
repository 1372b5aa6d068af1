# An export was aborted now and then when its reader service was killed

**Found by** `test_export_outlasts_its_service`, once on a busy machine.

**Cause.** By the log, a task's two attempts both ended without an answer. The second follows at once, and a killed service's listener accepts connections until the last process that holds it has exited.

**Fix.** A third attempt follows a second later.

**Cost.** A task that crashes its reader is refused a second later, after three runs.

**Test.** `test_export_outlasts_a_listener_that_its_dying_service_still_holds`.
