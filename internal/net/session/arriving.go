package session

// Arriving reports whether a part of the call's answer has come, and the rest has not. The call may be nil.
func (c *Call) Arriving() bool {
	return c != nil && c.caller != nil && c.caller.stream != nil && c.caller.stream.partial[c.number] != nil
}
