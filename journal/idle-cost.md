# What a silent phone sends

The bar is 700 bit/s of upload for a phone in ten channels with 80% behind NAT, and the goal 230.
A mapping must be refreshed every 30 s, and a packet costs 28 bytes before its first byte, so one
address costs 8.6 bit/s whatever is sent. Only fewer addresses help. Figures are simulated: the mesh
alone, on 1,000 phones in 128 channels drawn as in `idle.toml`, in its second hour.

| bit/s a phone | One ping a round, 3 links (`358f1e0`) | Nudges, 2 links |
| --- | --- | --- |
| Keep-alives to neighbours | 183 | 106 |
| Keep-alives to introducers | 25 | 25 |
| Checking that neighbours live | 50 | 98 |
| Registrations, handshakes, walks | 21 | 11 |
| All | 279 | 240 |
| A given channel is checked | every few minutes, with no guarantee | every 68 s |

The first column met the bar, and was wrong in a way that the scenario does not show. Keep-alives get
no answer, and one ping a round was spread over 30 links, so a phone whose neighbours had vanished could
miss messages for many minutes. Answering every keep-alive would double their cost. A nudge is a
keep-alive with a link's ID, three bytes more, that gets an answer of the same size. With channels
checked that often, a phone in many channels can do with two links in each.

The second column was measured with four channels checked a round. It is now three (every 90 s with ten
channels), to keep the packets of a phone in 50 channels within three times those of a phone in one:
32 against 11 a minute, among 12 phones that share all the channels. They cannot be equal. With different
members in each channel, every channel adds about two addresses. Sending everything through the
introducer would make them equal, and make it a server.
