# An overloaded keeper turned its siblings away, and so pushed nothing

- **Found by** a model acting as developer, after bd7c819, in `crowd_stays_jammed`.
- **How it showed** (real). Between 4 and 13 pushes were over 30 s late.
- **Cause.** A keeper pushes only while a sibling answers its polls. Their sessions died for want of CPU, and their hellos waited or were dropped with those of the phones.
- **Fix.** A hello from a server that the keeper calls itself is answered at once, up to four times a second. That [does not cure](../starved-crowd.md#what-is-left) polls that take over 4 s.
- **Test.** `TestAnOverloadedServerAnswersItsSiblingsHelloAtOnce` fails without the fix.
- **Cost.** Those handshakes are computed under the node's mutex.
