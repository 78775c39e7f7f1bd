package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/feed/preview"
)

func (m member) fullPage(asked preview.Request) (page *preview.Reply) {
	w := m.phone.w
	asked.Limit, asked.Bytes = preview.MaxPage, preview.MaxPageBytes
	m.Preview(w.now, asked, func(reply *preview.Reply, err error) { page = must(reply, err) })
	w.within(5*time.Second, "the page", func() bool { return page != nil })
	return page
}

func TestPagingThroughTheHistoryStaysWithinAKeepersUplink(t *testing.T) {
	t.Parallel()
	const mbit, size, count = 10, 20_000, 150
	c := newTrio(t)
	for range count {
		c.ann.keep(string(make([]byte, size)))
	}
	c.run(time.Second)
	for _, k := range c.keepers {
		k.SetKeeperUplink(mbit)
	}
	began, page := c.now, c.bob.fullPage(preview.Request{Span: preview.Newest})
	read := len(page.Entries)
	for page.More {
		page = c.bob.fullPage(preview.Request{Span: preview.Before, Position: page.Edge})
		read += len(page.Entries)
	}
	if rate := size * count * 8e-6 / c.now.Sub(began).Seconds(); read != count+1 || rate > 0.85*mbit || rate < 0.3*mbit {
		t.Errorf("he has read %d messages at %.1f Mbit/s", read, rate)
	}
}
