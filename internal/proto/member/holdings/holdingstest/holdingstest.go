// Package holdingstest has a member's holdings on a disk in memory, for scripted tests.
package holdingstest

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/holdings"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// Member is one with no neighbours.
type Member struct {
	*holdings.Holdings
	Channel  wire.ChannelID
	Key      ed25519.PrivateKey
	Disk     *memdisk.Disk
	Store    *store.Store
	Graph    *causal.Graph
	Outbox   *outbox.Outbox
	Settings folder.Settings

	t       testing.TB
	written uint16
}

// New returns a member that holds nothing.
func New(t testing.TB) *Member {
	m := &Member{t: t, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Disk: memdisk.New()}
	m.Channel = m.Settings.Secret.Channel()
	m.Restart()
	return m
}

// Restart opens the store again, with nothing parked and an empty outbox.
func (m *Member) Restart() {
	var err error
	m.Store, err = store.Open(m.Disk, "log", store.Options{Channel: m.Channel, Author: wire.KeyOf(m.Key)})
	m.Check(err)
	m.Graph = causal.New(log{member: m}, wire.Direct{}, m.Channel)
	m.Outbox = outbox.New(&pacetest.Sender{}, log{member: m}, m.Settings.Mark)
	m.Holdings = holdings.New(m.Store, m.Graph, m.Outbox, &m.Settings)
}

// Check fails the test unless err is nil.
func (m *Member) Check(err error) {
	if m.t.Helper(); err != nil {
		m.t.Fatal(err)
	}
}

// Write returns a new message of another member's.
func (m *Member) Write(deps ...wire.ID) *wire.Bundle {
	return m.sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)), deps)
}

func (m *Member) sign(key ed25519.PrivateKey, deps []wire.ID) *wire.Bundle {
	m.written++
	return wire.NewSolo(m.Channel, key, wire.Nonce{}, deps, fmt.Append(nil, "message ", m.written))
}

// Save returns a new message of this member's, which is in its outbox and not in its log.
func (m *Member) Save(deps ...wire.ID) *wire.Bundle {
	b := m.sign(m.Key, deps)
	m.Outbox.Add(b)
	m.Outbox.Saved(1)
	return b
}

// Take delivers or parks a bundle, and commits.
func (m *Member) Take(b *wire.Bundle) {
	m.t.Helper()
	m.Check(errors.Join(m.Graph.Add(b, causal.Origin{Source: causal.Own}), m.Store.Flush()))
}

// log has what the graph asks of it, and what the outbox asks before it has a neighbour.
type log struct {
	outbox.Log
	member *Member
}

func (l log) Has(id wire.ID) bool            { return l.member.Store.Has(id) }
func (l log) Satisfied(id wire.ID) bool      { return l.member.Satisfied(id) }
func (l log) IgnoresCites(*wire.Bundle) bool { return false }
func (l log) Append(b *wire.Bundle) error    { return l.member.Store.Append(b) }
