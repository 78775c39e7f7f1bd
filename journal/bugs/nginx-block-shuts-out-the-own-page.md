# Behind nginx, set up as the manual said, the operator's own web app got no tunnel

**Found by** a tester, with Chromium.

**The cause.** nginx sends the upstream's address as `Host` unless it is told otherwise, so the page's origin never matched.

**The fix.** The manual's block passes `Host` on.

**Test.** `cases/tunnels/tunnel_behind_nginx_admits_its_own_page.py`, which takes the block from the manual. CI runs it.
