# `verify` reported false differences after a config switch

**Found by** an independent tester (a model). A pending config became active during a `verify`, which then listed 462 false differences in 1,067 events, and a needless `repair`.

**Cause.** Only the first status was compared with the file's config version.

**Fix.** Each response with events or children is compared too, and another version ends the command with an error.

**Cost.** Such a run has to be repeated with the new file.

**Test.** `test_verify_refuses_a_response_of_another_config`.

**Regression.** The first fix required the `Chainfill-Config-Version` header, so `verify` failed behind a proxy that drops it, as an earlier
tester's script showed. It then reads the status after the response.
