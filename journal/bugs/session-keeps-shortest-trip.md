# A session stayed slow for good after its route grew longer

- **Found by** reading the code while tracing `peak_with_delay_jams`, which adds its delay after the keepers have met.
- **How it showed** (simulated). After the round trip went from 90 to 170 ms, 200 KB each way took 25 s. Keepers' sessions with each other never end by themselves.
- **Cause.** A session kept its shortest round trip, and took anything 50 ms longer for a queue. Its window stayed at three packets.
- **Fix.** It forgets that round trip within 10 s, and allows for jitter as a link's window does.
- **Test.** `TestASessionRegainsItsSpeedOnALongerRoute` fails without the fix.
- **Cost.** A transfer that lasts can lengthen a queue by 50 ms every 5 to 10 s. That was not measured.
