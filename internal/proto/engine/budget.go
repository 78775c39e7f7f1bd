package engine

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
)

// shareEvery is how often at most the budget is divided again, which looks at every channel.
const shareEvery = time.Second

// budget is the app's limit on all channels together. It is kept by one limit for each channel, the same
// for all and as high as the budget allows, so only the largest channels lose history.
type budget struct {
	bytes    int64 // 0 for no limit
	share    int64
	sharedAt mono.Time
}

func (n *Node) loadBudget() error {
	bytes, err := folder.LoadBudget(n.config.FS)
	n.budget = budget{bytes: bytes, sharedAt: mono.LongAgo}
	return err
}

// SetBudget bounds the disk that all channels take together. 0 is no limit. The budget holds once it is on disk, and
// done is then called. After an error the old one stays.
func (n *Node) SetBudget(now mono.Time, bytes int64, done func(error)) {
	fsys := n.config.FS
	finish := func(err error) {
		if err == nil {
			n.budget = budget{bytes: bytes, sharedAt: mono.LongAgo}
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
		return &task{run: func() error { return folder.SaveBudget(fsys, bytes) }, finish: finish}
	})
}

// Disk returns what all channels take, the budget, and the error of some channel that cannot write.
func (n *Node) Disk() (bytes, budget int64, fault error) {
	for _, c := range n.channels {
		bytes, fault = bytes+c.store.Bytes(), cmp.Or(fault, c.diskFault())
	}
	return bytes, n.budget.bytes, fault
}

// shareBudget divides the budget again if that is due, and has the channels that are over their share trimmed.
func (n *Node) shareBudget(now mono.Time) {
	b := &n.budget
	if b.bytes == 0 || now < b.sharedAt.Add(shareEvery) {
		return
	}
	sizes := make([]int64, len(n.channels))
	for i, c := range n.channels {
		sizes[i] = c.store.Bytes()
	}
	b.share, b.sharedAt = fairShare(b.bytes, slices.Clone(sizes)), now
	for i, c := range n.channels {
		if sizes[i] > b.share {
			c.planUpkeep(shareEvery)
		}
	}
}

// fairShare returns the greatest size to which the largest of sizes may come, or must be cut, for their sum
// to be total. It sorts sizes.
func fairShare(total int64, sizes []int64) int64 {
	slices.Sort(sizes)
	for i, size := range sizes {
		if rest := int64(len(sizes) - i); size > total/rest || rest == 1 {
			return total / rest
		}
		total -= size
	}
	return total
}

// retainBytes returns the most that the channel's log may take, or 0 for no limit.
func (c *Channel) retainBytes() int64 {
	own, b := c.settings.RetainBytes, &c.node.budget
	if b.bytes == 0 {
		return own
	}
	// The outbox, the keys and the record of trimmed IDs count too, but must not squeeze out all history.
	share := max(1, b.share/2, b.share-(c.store.Bytes()-c.store.LogBytes()))
	return min(cmp.Or(own, share), share)
}
