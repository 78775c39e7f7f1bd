package engine

import (
	"cmp"
	"math"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/member/budget"
	"kestrel.example/skein/internal/store/disk"
)

// SetBudget bounds the disk that all channels take together. 0 is no limit. The budget holds once it is on disk, and
// done is then called. After an error the old one stays.
func (n *Node) SetBudget(now mono.Time, bytes int64, done func(error)) {
	n.now = now
	n.budget.SetLimit(bytes, n.reviewAll, done)
}

// LeftBytes returns the room of what the folder keeps of the channels that it has left.
func (n *Node) LeftBytes() int64 { return n.budget.LeftBytes() }

// ForgetLeft deletes all of that, and calls done once that is durable.
func (n *Node) ForgetLeft(now mono.Time, done func(error)) {
	n.now = now
	n.budget.ForgetLeft(done)
}

// Disk returns what all channels take, with those that were left, the budget, and the error of some channel that cannot write.
func (n *Node) Disk() (bytes, limit int64, fault error) {
	for _, c := range n.channels {
		bytes += c.DiskBytes()
	}
	return bytes + n.LeftBytes(), n.budget.Limit(), n.DiskFault()
}

// DiskFault returns that error alone, in a fifth of the time.
func (n *Node) DiskFault() (fault error) {
	for _, c := range n.channels {
		fault = cmp.Or(fault, c.diskTrouble())
	}
	return cmp.Or(fault, n.folder.Unread(), n.folder.OpeningFault(n.now))
}

// shareBudget divides the budget again if that is due, and has the channels that are over their share trimmed.
func (n *Node) shareBudget(now mono.Time) {
	if !n.budget.Due(now) {
		return
	}
	sizes := make([]int64, len(n.channels))
	for i, c := range n.channels {
		sizes[i] = c.DiskBytes()
	}
	n.budget.Divide(now, sizes)
	for i, c := range n.channels {
		if sizes[i] > n.budget.Share() {
			c.planUpkeep(budget.ShareEvery)
		}
	}
}

// journalRoom is the most that the journal takes for a channel whose history has no byte limit.
const journalRoom = 4 << 20

// journalLimit keeps the journal small beside the limits on history.
func (n *Node) journalLimit() (bytes int64) {
	bytes = journalRoom * int64(n.folder.UnopenedCount())
	for _, c := range n.channels {
		bytes += min(journalRoom, cmp.Or(c.settings.RetainBytes, math.MaxInt64)/8)
		if bytes >= disk.MaxJournal {
			break
		}
	}
	return min(bytes, cmp.Or(n.budget.Limit(), math.MaxInt64)/16)
}
