# Phones adopted a fleet from an unfinished attach

- **Found by** seeds 57033881 and 57040082 of `--brief`, and 72000379 of `--brief --tunnels`.
- **How it showed** (simulated). An attach reached one keeper, and the app was ended. That keeper linked to the phones, which learned of the fleet from it, and was then wiped. Every app saw a fleet, so none attached again, and nothing was ever kept.
- **Cause.** A fleet was shown to members while its hold on the channel rested on one folder.
- **Fix.** A keeper stays out of a channel's mesh until another keeper's report names the channel. So whoever sees a fleet knows that two keepers have had the ticket. A message or a name on the roll shows that after a restart, so nothing new is stored. An owned channel had the rule already, in the fleet's grant.
- **Rejected,** by argument. An attach that stays owed needs the attacher to return, and puts the pass in its folder. Phones that treat such a fleet as none already link in every wake, which does not help those that are never awake together.
- **Tests.** `TestNoPhoneAdoptsAFleetOfWhichOneKeeperHasTheChannel` fails without the fix, and so do the three seeds.
- **Cost.** A keeper's first links in a new channel come up to 0.5 s later. A keeper of an earlier release still shows its fleet at once.
