package engine

// IsWitness reports whether more than a timer has shown the member to be up to date, or it has long been in touch.
func (c *Channel) IsWitness() bool { return c.syncer.Witness(c.now()) }
