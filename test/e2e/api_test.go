// The API's own contracts: errors, contexts, text forms, options, and who may open a folder.

package e2e_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestFolderStaysLockedWhenItsLockFileIsDeleted(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	Check(os.Remove(filepath.Join(ann.Dir, "lock")))
	wantError(t, refusal(t, ann.Dir, nil), skein.ErrLocked)
	ann.Restart()
}

func TestFolderThatHasLostItsKeyDrawsNoNewOne(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	node := Open(t, dir, skein.Options{Key: fixedKey})
	Must(node.Create("room"))
	Check(node.Close())
	Check(os.Remove(filepath.Join(dir, "key")))
	if err := refusal(t, dir, nil); !strings.Contains(err.Error(), `"key"`) {
		t.Fatalf("the error does not name the file: %v", err)
	}
	if len(Open(t, dir, skein.Options{Key: fixedKey}).Channels()) != 1 {
		t.Fatal("with its key given, the folder lacks its channel")
	}
}

func TestLinkToAKeyThatIsOutOfReachStays(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	Check(Open(t, dir, skein.Options{}).Close())
	link := filepath.Join(dir, "key")
	Check(os.Remove(link))
	Check(os.Symlink(filepath.Join(t.TempDir(), "absent"), link))
	for _, key := range []ed25519.PrivateKey{nil, fixedKey} {
		if err := refusal(t, dir, key); Must(os.Lstat(link)).Mode().IsRegular() {
			t.Fatalf("the link was replaced: %v", err)
		}
	}
}

func TestFolderServesOneNode(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	key := ann.Node.Key()
	_, err := skein.Open(ann.Dir, skein.Options{Listen: Loopback})
	wantError(t, err, skein.ErrLocked)
	if ann.Restart(); ann.Node.Key() != key || ann.Name() != "test" {
		t.Fatalf("came back as %v in %q", ann.Node.Key(), ann.Name())
	}
}

func TestTextFormsSurviveBeingSavedAsLines(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say("one")
	m := ann.Hear(1)[0]
	line := func(v fmt.Stringer) string { return " " + v.String() + "\r\n" }
	if Must(skein.ParsePosition(line(m.Position))) != m.Position || Must(skein.ParseID(line(m.ID))) != m.ID ||
		Must(skein.ParseChannelID(line(ann.ID()))) != ann.ID() {
		t.Fatal("a value came back changed")
	}
}

func TestTakenPort(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	last := ann.Node.LocalAddr()
	ann.Stop()
	squatter := Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(last)))
	defer squatter.Close()
	if _, err := skein.Open(ann.Dir, skein.Options{Listen: last.String()}); err == nil {
		t.Fatal("bound a port that is taken")
	}
	if ann.Restart(); ann.Node.LocalAddr() == last {
		t.Fatal("kept a port that is taken")
	}
}

func TestContextsEndCalls(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	id := ann.Say("alone")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := ann.Send(ctx, "", nil)
	wantError(t, err, context.Canceled)
	wantError(t, ann.WaitConfirmed(ctx, id), context.Canceled)
	wantError(t, firstError(ctx, ann.Channel, skein.Position{}), context.Canceled)
	wantError(t, ann.WaitConfirmed(t.Context(), skein.ID{Height: 1}), skein.ErrUnknownMessage)
}

func TestValuesMarshalAsText(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("one")
	type stored struct {
		Message   skein.Message
		Positions map[skein.ChannelID]skein.Position
		Invite    skein.Invite
		None      skein.Invite
		Status    skein.Status
	}
	m := bob.Hear(1)[0]
	m.Arrived = m.Arrived.UTC()
	was := stored{m, map[skein.ChannelID]skein.Position{bob.ID(): m.Position}, bob.Invite(), skein.Invite{}, bob.Status()}
	text := Must(json.Marshal(was))
	for _, value := range []fmt.Stringer{m.ID, m.Position, m.Author, m.Channel, was.Invite} {
		if !strings.Contains(string(text), `"`+value.String()+`"`) {
			t.Errorf("%T is not text in %s", value, text)
		}
	}
	var is stored
	if Check(json.Unmarshal(text, &is)); !reflect.DeepEqual(is, was) {
		t.Fatalf("got %+v\nwant %+v", is, was)
	}
	for _, into := range []any{new(skein.ID), new(skein.Position), new(skein.Key), new(skein.ChannelID), new(skein.Invite)} {
		if json.Unmarshal([]byte(`"7"`), into) == nil {
			t.Errorf("%T took bad text", into)
		}
	}
}

func TestAnOptionThatACallWouldIgnoreIsRefused(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	invite, key := mod.Invite().Key(), skein.Key{1}
	for name, err := range map[string]error{
		"Revoke with Drop":      mod.Admin().Revoke(ctx, invite, skein.Keep(), skein.Drop(skein.PostID{1})),
		"Revoke with RedactAll": mod.Admin().Revoke(ctx, invite, skein.Keep(), skein.RedactAll()),
		"SetRole with Except":   mod.Admin().SetRole(ctx, key, skein.None, skein.Keep(), skein.Except(skein.Key{2})),
	} {
		if !errors.Is(err, skein.ErrForbidden) {
			t.Errorf("%s gets %v", name, err)
		}
	}
	if len(Must(mod.Invites())) != 1 {
		t.Error("a refused call has revoked the invite")
	}
}

func TestOpenRefusesAnotherKeyAndAForeignFolder(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Stop()
	_, err := skein.Open(ann.Dir, skein.Options{Listen: Loopback, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))})
	wantError(t, err, skein.ErrWrongKey)
	ann.Restart()

	documents := t.TempDir()
	Check(os.WriteFile(filepath.Join(documents, "key"), []byte("to my house"), 0o600))
	_, err = skein.Open(documents, skein.Options{Listen: Loopback})
	if wantError(t, err, skein.ErrForeignFolder); len(Must(os.ReadDir(documents))) > 1 {
		t.Fatal("the refused folder was written to")
	}
}
