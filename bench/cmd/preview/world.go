package main

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/seal"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/lab/fixture"
)

// The history is that of the largest channel: 20,000 authors, 100-byte texts, and bundles as at 300 messages a second.
const authors, textBytes, peakRate = 20_000, 100, 300

// world is three keepers with the channels' backlogs, which no phone has.
type world struct {
	dir     string
	invites []skein.Invite
	pass    string
	keepers []*skein.Keeper
	lines   sync.Map
}

// text returns the payload of the message with a number.
func text(number int) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(number)), make([]byte, textBytes-8)...)
}

func numberOf(payload []byte) int {
	if len(payload) != textBytes {
		return -1
	}
	return int(binary.BigEndian.Uint64(payload))
}

func backlog(invite skein.Invite, count int, keys map[int]ed25519.PrivateKey) []*wire.Bundle {
	box := seal.New(invite.Secret)
	return fixture.Pack(wire.ChannelID(invite.Channel()), peakRate, func(yield func(ed25519.PrivateKey, []byte) bool) {
		for number := 1; number <= count; number++ {
			u := rand.Float64()
			author := int(u * u * authors) // about Zipf's law, with an exponent of 0.5
			if keys[author] == nil {
				_, keys[author], _ = ed25519.GenerateKey(nil)
			}
			if !yield(keys[author], box.Seal(wire.KeyOf(keys[author]), wire.Salt{}, text(number))) {
				return
			}
		}
	})
}

func (w *world) keeperDir(seat int) string { return filepath.Join(w.dir, fmt.Sprint("keeper", seat)) }

// newWorld writes the backlogs straight into the keepers' folders, since sending a million messages would take an hour.
func newWorld(dir string, channels, messages int) (*world, error) {
	w, keys := &world{dir: dir}, map[int]ed25519.PrivateKey{}
	var listed []fleet.Keeper
	var relays []*relay
	for seat := range fleet.Seats {
		key, err := skein.InitKeeper(w.keeperDir(seat))
		if err != nil {
			return nil, err
		}
		conn, err := listen()
		if err != nil {
			return nil, err
		}
		listed, relays = append(listed, fleet.Keeper{Key: wire.KeyOf(key), Addr: addrOf(conn)}), append(relays, &relay{conn: conn, lines: &w.lines})
	}
	for i := range channels {
		invite := skein.NewInvite(fmt.Sprint("channel ", i))
		if err := w.preload(invite, backlog(invite, messages, keys)); err != nil {
			return nil, err
		}
		w.invites = append(w.invites, invite)
	}
	_, operator, _ := ed25519.GenerateKey(nil)
	list := fleet.Found(listed)
	token, err := fleet.Admission{Account: "bench", Channels: int64(channels)}.Sign(operator)
	if err := errors.Join(err, list.Sign(operator)); err != nil {
		return nil, err
	}
	w.pass = fleet.Pass{List: list, Token: token}.String()
	for seat, r := range relays {
		conn, err := listen()
		if err != nil {
			return nil, err
		}
		k, err := skein.OpenKeeper(w.keeperDir(seat), skein.Options{Conn: conn}, skein.KeeperOptions{List: w.pass})
		if err != nil {
			return nil, err
		}
		w.keepers, r.keeper = append(w.keepers, k), addrOf(conn)
	}
	for _, r := range relays {
		r.all = relays
		go r.run()
	}
	return w, nil
}

func (w *world) preload(invite skein.Invite, bundles []*wire.Bundle) error {
	for seat := range fleet.Seats {
		folder, err := disk.OS(w.keeperDir(seat))
		if err != nil {
			return err
		}
		_, err = fixture.Write(folder, wire.Direct{}, wire.ChannelID(invite.Channel()), bundles)
		if err := errors.Join(err, folder.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) close() {
	for _, k := range w.keepers {
		_ = k.Close() // the folders are about to be deleted
	}
}

// newFolder returns that of a phone which is in all the channels, knows their keepers and has an empty log.
func (w *world) newFolder(ctx context.Context) (string, error) {
	dir, err := os.MkdirTemp(w.dir, "phone")
	if err != nil {
		return "", err
	}
	node, err := skein.Open(dir, skein.Options{Listen: "127.0.0.1:0", Asleep: true})
	if err != nil {
		return "", err
	}
	for _, invite := range w.invites {
		c, err := node.Join(invite)
		if err == nil {
			err = c.AttachFleet(ctx, w.pass)
		}
		if err != nil {
			return "", errors.Join(err, node.Close())
		}
	}
	return dir, node.Close()
}

// write has one more member skip the first channel's backlog, and then go on with its numbers at a rate, until ctx ends.
func (w *world) write(ctx context.Context, next int, rate float64) (stopped func() error, err error) {
	dir, err := w.newFolder(ctx)
	if err != nil {
		return nil, err
	}
	node, err := skein.Open(dir, skein.Options{Listen: "127.0.0.1:0", Asleep: true})
	if err != nil {
		return nil, err
	}
	c := node.Channels()[0]
	if err = c.SkipToNow(ctx); err == nil {
		node.Wake()
		_, err = c.SyncBy(ctx, skein.ByKeepers)
	}
	if err != nil {
		return nil, errors.Join(err, node.Close())
	}
	result := make(chan error, 1)
	go func() {
		var err error
		for ticks := time.Tick(time.Duration(float64(time.Second) / rate)); err == nil; next++ {
			<-ticks
			_, err = c.Send(ctx, "", text(next))
		}
		if ctx.Err() != nil {
			err = nil
		}
		result <- errors.Join(err, node.Close())
	}()
	return func() error { return <-result }, nil
}
