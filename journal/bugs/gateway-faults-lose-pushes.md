# Faults at the gateway lost pushes, unseen

- **Found by** a model acting as tester, at bd7c819 (`cases/pushes/long_push_is_shortened.py`, `cases/pushes/dead_connection_is_replaced.py`, `cases/pushes/refused_pushes_are_reported.py`).
- **How it showed** (real). A push that got 413 was retried unchanged. A dead HTTP/2 connection stayed in use for over 120 s. With 401 for every push, the log and the status said nothing.
- **Cause.** `Post` knew three outcomes and no cause. Its client sent no pings, had no time limit for a dial, and ignored `HTTPS_PROXY`.
- **Fix.** A result has its cause and `Retry-After`, and tells a lasting refusal from a passing one. The status, the log and two counters show that. A 413 is followed by the ID alone. Pings find a dead connection in 10 s, and a dial shares 10 s among the addresses. After a request with no answer the next goes the other way, direct or by the proxy, so that a keeper which reached its gateway directly still does.
- **Test.** `webpush/faults_test.go`. No test has a name with two addresses.
- **Cost.** A ping every 5 s on an idle connection, for a minute.
