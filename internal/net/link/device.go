package link

// SharesDevice reports whether two IDs have one key and device, whatever their folders' numbers.
func (id MemberID) SharesDevice(other MemberID) bool {
	if byte(id) != byte(other) { // the number leaves that byte alone, so few pairs need the search
		return false
	}
	for number := range uint64(1 << 16) {
		if id.SharesKey(other ^ MemberID(number*golden<<8)) {
			return true
		}
	}
	return false
}
