# How does a link prove its member's key?

## The problem

The handshake, Noise NNpsk0, proved only the channel's secret. A member could give any key, and so any member ID. Bans and keepers' receipts
cannot rest on that. A phone loses a sixth of its packets and redials often, so the proof must not add a round trip. A stranger must still get no answer.

## Options

On an AMD EPYC under other load, an X25519 multiplication takes 41 to 56 µs and a signature 12 to 15 µs. A check takes 26 to 29 µs, or 36 to 38 µs for a key that is not cached.
The last row was built. The others are sums of those figures.

| Option | Added at each end | Catch |
| --- | --- | --- |
| XX with a signed static key, as in libp2p | 2 multiplications and a check: 130 µs, 112 bytes | A third message |
| IX with a signed static key | The same | Another pattern, so older peers could not be named |
| IX with the author key as an X25519 key | 95 µs, 48 bytes | That too, and one key in two schemes |
| A signature of the final handshake hash | 50 µs, 64 bytes | The dialler's needs a third message, repeated until it arrives, ahead of every early packet |
| **A signature in each message, over the transcript so far and its own ephemeral key** | 50 µs, 64 bytes | The hello's is not fresh |

The welcome's signature is that of TLS 1.3: it covers the hello, by the handshake hash. The hello's is like libp2p's signed static key, with a key that lives for one dial.
Anybody can replay it, but only its signer can finish the exchange, and the answering end was already not up until a link packet came. Whoever reads that
ephemeral key from memory can link as the member, but the author key lies beside it.

Noise draws its ephemeral key while it writes the message, which is too late to sign it. So the key is drawn first, and handed to the library.
A hello is still opened and refused with no public-key work. Its signature is checked after the limit of 200 handshakes a second.

## What it costs

| | Before | After |
| --- | --- | --- |
| Both ends of a handshake, real, four runs in turn | 195, 215, 254, 263 µs | 299, 319, 339, 359 µs |
| Hello, over IPv4 | 138 bytes | 204 |
| Welcome | 121 bytes | 192 |
| Round trips | 1 | 1 |
| The simulator's CPU for `everyday.toml`, 300 phones for 60 s, three seeds | 15.2, 11.8, 10.8 s | 13.9, 9.4, 11.9 s |
| Its p99 wait on 40 seeds: median, and worst | 548 ms, 770 ms | 534 ms, 766 ms |

The first 12 seeds gave medians of 510 and 587 ms, which looked like a cost. It was noise: one seed's p99 varies by 80 ms.
The hello's padding fell from 12 bytes to the 7 that it needs. The introducer's allowance for small packets rose from 192 to 256 bytes.
With mock ciphers the simulator puts a hash in place of the signature, which keeps sizes and results as they are.

## The member ID

I expected a proved key to be enough. It was not, in two ways.

**The ID had 32 free bits.** It was a hash of the key, XOR the folder's number and the device, which a member chooses. So about 2^32 keys gave any chosen ID: a day on one core,
at the 18 to 22 µs that a try takes with no tuning. The device is now hashed, which leaves 2^48.

The full 2^64 is out of reach. Stored rolls name older members by the old formula, with its 16 free bits, and an ID does not show which formula made it. Renaming them would leave
a ghost on every roll. So whatever grants a right must use `Peer.Key`, and not the ID. An ID is worth little today, since any member can say anything of it in a roll.

**Links were matched by instance,** a number that every neighbour learns. A member that gave another's instance, with a higher serial, took that member's link down.
They are now matched by key and instance.

Each check has a test that fails without it: the hello's signature, the welcome's, and the key beside the instance.
