# Each wake borrowed the same page

- **Found by** seed 72000228 of `skein-lab fuzz --brief --tunnels`. All figures are simulated.
- **How it showed.** At 37% loss a phone got one page of loans in a wake, and that was the same 17 bundles each time.
- **Cause.** Those bundles waited for a further gap, so they were parked. A keeper takes a loan out of a tray only once the borrower has it on disk. Each wake began at the start of the tray.
- **Fix.** The phone stores where the tray goes on, for each keeper, and forgets that at the tray's end. So it comes round again to a loan that it has lost, or that was added under its position.
- **Test.** `TestShortWakesGetThroughLoansThatAreParked`, seen to fail: 3 of 40 messages came.
