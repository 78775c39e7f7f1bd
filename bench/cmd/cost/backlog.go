package main

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/seal"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/lab/fixture"
)

// The history is ten minutes of the largest channel.
const messages, authors, perBundle = 180_000, 20_000, 23

// backlog is a history that some members hold and a newcomer lacks.
type backlog struct {
	holders int
	// folder holds a node's folder, and an invite. An older release needs one that its own code has made.
	folder string
}

func (b backlog) measure(ctx context.Context, g *group) (figures, error) {
	invite, err := b.hold(ctx, g)
	if err != nil {
		return nil, err
	}
	newcomer, err := g.start(ctx)
	if err = errors.Join(err, sleep(ctx, 2*time.Second)); err != nil {
		return nil, err
	}
	before := make([]usage, len(g.members))
	for i, m := range g.members {
		before[i] = m.spentSince(usage{})
	}
	began, results := time.Now(), figures{}
	channel, err := newcomer.join(ctx, invite.String())
	if err = errors.Join(err, newcomer.follow(ctx, channel)); err != nil {
		return nil, err
	}
	err = await(ctx, 15*time.Minute, "all is read", func() bool {
		if newcomer.read() < messages/10 {
			results["first_tenth_s"] = time.Since(began).Seconds()
		}
		return newcomer.read() == messages
	})
	u := newcomer.spentSince(before[b.holders])
	results["s"], results["cpu_us"], results["flash_bytes"], results["memory_mb"] = time.Since(began).Seconds(), u.cpu/messages, u.flash/messages, newcomer.mostMemoryMB()
	for i, m := range g.members[:b.holders] {
		u := m.spentSince(before[i])
		results["holders_cpu_us"] += u.cpu / messages
		results["bytes"] += u.bytes / messages
	}
	return results, err
}

// hold starts the holders, and returns an invite that names some.
func (b backlog) hold(ctx context.Context, g *group) (skein.Invite, error) {
	if text(b.folder, "invite") == "" {
		if err := b.write(); err != nil {
			return skein.Invite{}, err
		}
	}
	invite, err := skein.ParseInvite(text(b.folder, "invite"))
	for err == nil && len(g.members) < b.holders {
		if err := os.CopyFS(g.nextFolder(), os.DirFS(b.folder+"/node")); err != nil {
			return invite, err
		}
		var m *member
		if m, err = g.start(ctx); err == nil {
			_, err = m.join(ctx, invite.String())
			invite.Members = append(invite.Members[:min(len(invite.Members), 2)], netip.MustParseAddrPort(m.addr))
		}
	}
	return invite, err
}

func (b backlog) write() error {
	invite, keys := skein.NewInvite("cost"), map[int]ed25519.PrivateKey{}
	channel, box := wire.ChannelID(invite.Channel()), seal.New(invite.Secret)
	bundles := fixture.Pack(channel, 20*perBundle, func(yield func(ed25519.PrivateKey, []byte) bool) {
		for i := range uint64(messages) {
			u := rand.Float64()
			author := int(u * u * authors) // about Zipf's law, with an exponent of 0.5
			if keys[author] == nil {
				_, keys[author], _ = ed25519.GenerateKey(nil)
			}
			payload := append(binary.BigEndian.AppendUint64(nil, i), make([]byte, 90)...)
			if !yield(keys[author], box.Seal(wire.KeyOf(keys[author]), wire.Salt{}, payload)) {
				return
			}
		}
	})
	folder, err := disk.OS(b.folder + "/node")
	if err != nil {
		return err
	}
	_, err = fixture.Write(folder, wire.Direct{}, channel, bundles)
	if err := errors.Join(err, folder.Close()); err != nil {
		return err
	}
	return os.WriteFile(b.folder+"/invite", []byte(invite.String()), 0o600)
}
