# What changed in the second wire format, and why

A format change splits a channel until all its members have upgraded, so everything that needed one went into one.

| Change | The fault that it ends | Cost |
| --- | --- | --- |
| Whole IDs in every frame | A reference was a height and 64 bits. An author can make two messages that agree in those with about 2^32 hashes, and a member that had one never fetched the other. | 12 bytes a reference. Three load stories of the old control layer then missed their bounds. |
| A folder mark in the nonce | One key on two devices, or after a wipe, broke "an author's heights rise" ([forgetting](forgetting.md)) | 2 bytes a message |
| A series in a packed bundle | The same, for packers | 2 bytes a bundle |
| Parents apart from cites | A member could not tell a missing bundle from a message inside one, and guessed which cites to ask for | 2 bytes a bundle |
| The ID hashes the payload's hash | A payload could not be erased without losing the order | One more hash a message |
| Packets for an MTU of 1,124 | Tunnels with a smaller MTU than 1,280 dropped every full packet | More packets for large bundles |

We considered keeping short references with a key for each link, as compact blocks do. That needs an index for each link, and pieces could not be
relayed as they are. Not built.

The handshake names its version, and a node reports members of another. Nothing speaks format 1 on a link. Bundles of format 1 still parse and spread,
since logs and outboxes hold them and their IDs cannot change.
