package rpc

import "kestrel.example/skein/internal/base/mono"

// WaitsSince returns since when the member has waited for the rest of what its read has begun to bring, or else now.
func (v *Client) WaitsSince(now mono.Time) mono.Time { return v.reader.WaitsSince(now) }
