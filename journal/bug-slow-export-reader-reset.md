# An export was reset although its client read 11 KB/s

Found by an independent tester (a model). The client had first read 100 MiB quickly.

**Cause.** Its receive buffer had grown to 12 MB. Linux reopens the window once a sixteenth is free, so the server saw nothing for over 30 s.

**Fix.** The timeout grows with the bytes that the client has acknowledged, which bound what its buffer can hold.

**Cost.** The server can't tell such a client from one that has stopped after a fast download. That one now stays for up to 7 minutes.

**Test.** `test_client_has_the_time_to_read_its_receive_buffer`.
