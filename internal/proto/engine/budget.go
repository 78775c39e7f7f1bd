package engine

import (
	"cmp"
	"math"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

// shareEvery is how often at most the budget is divided again, which looks at every channel.
const shareEvery = time.Second

// budget is the app's limit on all channels together, or 0, and each channel's share of it until shareAt.
type budget struct {
	bytes, share int64
	shareAt      mono.Time
	left         leftChannels
}

// SetBudget bounds the disk that all channels take together. 0 is no limit. The budget holds once it is on disk, and
// done is then called. After an error the old one stays.
func (n *Node) SetBudget(now mono.Time, bytes int64, done func(error)) {
	fsys, reserve := n.config.FS, n.config.Reserve
	finish := func(err error) {
		if err == nil {
			if n.budget = (budget{bytes: bytes, left: n.budget.left}); n.LeftBytes() > 0 {
				n.limitLeft()
			}
			for _, c := range n.channels {
				c.planUpkeep(0)
			}
		}
		done(err)
	}
	n.enqueue(now, func() *task {
		if bytes == n.budget.bytes {
			done(nil)
			return nil
		}
		return &task{run: func() error { return folder.SaveBudget(fsys, reserve, bytes) }, finish: finish}
	})
}

// Disk returns what all channels take, with those that were left, the budget, and the error of some channel that cannot write.
func (n *Node) Disk() (bytes, budget int64, fault error) {
	for _, c := range n.channels {
		bytes, fault = bytes+c.DiskBytes(), cmp.Or(fault, c.diskTrouble())
	}
	return bytes + n.LeftBytes(), n.budget.bytes, cmp.Or(fault, n.small.unread)
}

// shareBudget divides the budget again if that is due, and has the channels that are over their share trimmed.
func (n *Node) shareBudget(now mono.Time) {
	if n.budget.bytes == 0 || now < n.budget.shareAt {
		return
	}
	sizes := make([]int64, len(n.channels))
	for i, c := range n.channels {
		sizes[i] = c.DiskBytes()
	}
	rest := n.budget.bytes - min(n.LeftBytes(), n.budget.bytes/leftShare)
	n.budget.share, n.budget.shareAt = folder.FairShare(rest, sizes), now.Add(shareEvery)
	for i, c := range n.channels {
		if sizes[i] > n.budget.share {
			c.planUpkeep(shareEvery)
		}
	}
}

// recordBytes returns what an owned channel's records take. They are never trimmed, and must not squeeze out all history.
func (c *Channel) recordBytes() int64 {
	if c.owned == nil {
		return 0
	}
	return c.owned.book.Bytes()
}

// retainBytes returns the most that the channel's log may take, or 0 for no limit.
func (c *Channel) retainBytes() int64 {
	if c.node.budget.bytes == 0 {
		return c.settings.RetainBytes
	}
	return folder.LogLimit(c.store, max(c.node.budget.share-c.recordBytes(), c.node.budget.share/4), c.settings.RetainBytes)
}

// journalRoom is the most that the journal takes for a channel whose history has no byte limit.
const journalRoom = 4 << 20

// journalLimit keeps the journal small beside the limits on history.
func (n *Node) journalLimit() (bytes int64) {
	for _, c := range n.channels {
		bytes += min(journalRoom, cmp.Or(c.settings.RetainBytes, math.MaxInt64)/8)
		if bytes >= disk.MaxJournal {
			break
		}
	}
	return min(bytes, cmp.Or(n.budget.bytes, math.MaxInt64)/16)
}
