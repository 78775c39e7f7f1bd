# `Open` killed the app on 32-bit x86 Android

- **Found by** a model acting as tester, at c127f9f, from bionic's list of allowed calls.
- **How it showed.** SIGSYS at every start, in the 386 build under a filter like Android's.
- **Cause.** A raw `recvfrom`. There an app may reach sockets only through `socketcall`.
- **Fix.** `unix.Recvfrom`, which picks the right call.
- **Test.** `TestASocketWorksWithSocketcallAlone`, with `GOARCH=386`. It was not run on Android.
- **Cost.** None.
