package acl

import "kestrel.example/skein/internal/format/wire"

// Banned reports whether records that are up to date leave a known key no role.
func (g *Guard) Banned(key wire.Key) bool { return g.aclLog.Bars(g.Principal(key)) && g.UpToDate() }

// MayBan reports whether the channel is owned.
func (g *Guard) MayBan() bool { return g != nil }
