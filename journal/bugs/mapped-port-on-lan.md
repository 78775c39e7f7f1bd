# Members on the same LAN remembered an advertising node at the router's port

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** A server listened on 7000 and advertised its router's 7777. A phone on its Wi-Fi woke with a new address and never found it again, in 3 of 3 runs of 90 s (real).
- **Cause.** A greeting carries only the advertised port, and the receiver puts it on whichever address the link has.
- **Fix.** A node announces the port only to a remote whose address is as public as the advertised one, and of its family. Others keep the port that its packets come from. No byte has changed its meaning.
- **Missed at first.** The tester showed the same fault for a member that links over IPv6, while an IPv4 address is advertised.
- **Not taken.** Trusting only the port that was dialled leaves the fault where the server dials first. Keeping both ports would change what referrals and the stored neighbours hold.
- **Cost.** Behind two mappings, such as a container's and then a router's, a LAN member that the node has dialled remembers the port of that flow, and not the container's mapped one.
- **Tests.** `TestAMappedPortIsNotTakenForThePortOnTheLAN` and `TestAnAdvertisedPortIsNotAnnouncedToAnotherFamily` (simulated); cases `connectivity/lan_works_beside_mapped_port` and `connectivity/ipv6_works_beside_mapped_port`.
