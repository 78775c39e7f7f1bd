package budget

// A leaver with a budget has agreed to forget, so it asks of an heir no more room than ampleBytes, or ampleLogs times its log.
// Otherwise no phone could inherit from another with the same budget.
const ampleBytes, ampleLogs = 8 << 20, 4

// ForHeirs returns the room that a channel is sure of, and that which it asks of its heir. Zero is no limit.
func (d *Disk) ForHeirs(channels int, logBytes int64) (sure, asked int64) {
	return d.limit / int64(max(1, channels)), min(d.limit, max(ampleBytes, ampleLogs*logBytes))
}
