//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
)

const (
	firstUDPPort  = 7000 // plus the member's index
	firstHTTPPort = 9000 // likewise
	seedCount     = 3    // addresses that a member joins through
)

// A group is the members that this program runs.
type group []*member

// newGroup prepares the members first to last-1. Member i has the IP address hosts[i].
func newGroup(o options, hosts []string, first, last int) (group, error) {
	udp := func(i int) string { return net.JoinHostPort(hosts[i], strconv.Itoa(firstUDPPort+i)) }
	var g group
	for i := first; i < last; i++ {
		m := &member{
			index: i, skein: cmp.Or(o.older, o.skein), options: o, records: o.records, disk: filepath.Join(o.data, strconv.Itoa(i)),
			udp: udp(i), http: fmt.Sprintf("127.0.0.1:%d", firstHTTPPort+i),
		}
		for back := 1; back <= seedCount && back < len(hosts); back++ {
			m.seeds = append(m.seeds, udp((i-back+len(hosts))%len(hosts)))
		}
		if err := m.open(); err != nil {
			return nil, err
		}
		g = append(g, m)
	}
	return g, nil
}

// each does something to all members at once.
func (g group) each(do func(*member) error) error {
	errs := make([]error, len(g))
	var all sync.WaitGroup
	for i, m := range g {
		all.Go(func() { errs[i] = do(m) })
	}
	all.Wait()
	return errors.Join(errs...)
}

func (g group) halt(signal syscall.Signal) {
	_ = g.each(func(m *member) error { m.halt(signal); return nil })
}

func (g group) finish(ctx context.Context) error {
	return g.each(func(m *member) error { return m.finish(ctx) })
}

func (g group) indexes() []int {
	indexes := make([]int, len(g))
	for i, m := range g {
		indexes[i] = m.index
	}
	return indexes
}
