package engine

// A member that the fleet has no room for links just before its backlog ends ([rpc.Client.Overflows]). It parks the neighbours' stream
// meanwhile, which is no sign of a jam.

// meetsStream reports whether such a member lacks only a few bundles under that stream. Its neighbours have those, and the keeper or
// the helper that it reads from may be slower than the stream.
func (c *Channel) meetsStream() bool {
	if !c.client.Overflows() || len(c.peers()) < 2 {
		return false
	}
	gaps := (*visited)(c).Gaps()
	return len(gaps) > 0 && !c.farAbove(gaps[0].Height)
}
