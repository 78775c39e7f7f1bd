# NAT64 never started on Windows

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** With no route to IPv4, 14 write errors and no packet (under Wine).
- **Cause.** On Windows Go makes up `syscall.ENETUNREACH` and its kin, so they match no error of Winsock's. The errors of a defunct socket had the same fault.
- **Fix.** Each system has its own lists.
- **Test.** `TestWinsocksErrorsStartNAT64`, run under Wine 8 and not on Windows.
- **Cost.** None.
